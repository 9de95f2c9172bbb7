// Rows that are named by their places in files, and the cancelling of those that came against those
// that went.
#pragma once

#include <cstdint>
#include <vector>

#include "base/hash.h"
#include "format/file_entry.h"
#include "format/marks.h"

namespace lacuna::format {

struct FileRows {
  uint64_t position = 0;  // of the file, in the version that it was found in
  FileEntry file;         // Its own marks no longer count.
  Marks rows;
};

// A row may be on both sides, and more than once on either.
struct Balance {
  std::vector<FileRows> went;
  std::vector<FileRows> came;

  bool HasBothSides() const { return !went.empty() && !came.empty(); }
};

FileRows LiveRowsOf(uint64_t position, FileEntry file);
uint64_t CountRows(const std::vector<FileRows>& side);

// A run of one file's stored rows. Two with equal keys have equal values, row for row.
struct KeyedRun {
  Digest key;
  size_t file = 0;  // its place in its side
  Marks::Run stored;
};

// Takes from both sides the rows that they have at the same places of runs with equal keys. A
// side's runs must cover its files once.
void Cancel(const std::vector<KeyedRun>& went, const std::vector<KeyedRun>& came, Balance& balance);

// Equal for entries that give the same values for each stored row, under any columns.
Digest ValuesKey(const FileEntry& file);
// Cancel(), with each file as one run.
void CancelSameFiles(Balance& balance);

// Entries whose live rows are just these, in the table's order. A file may get several.
std::vector<FileEntry> ToEntries(std::vector<FileRows> side);

}  // namespace lacuna::format
