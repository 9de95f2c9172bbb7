// All of a version's rows in the table's order, as slices of its files.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "format/moves/moves.h"
#include "format/tree/tree.h"

namespace lacuna::publish {

struct Slice {
  size_t file = 0;
  format::Marks::Run rows;  // among its live ones
  const format::Moves::Move* move = nullptr;
};

struct ListedRows {
  static Result<ListedRows> Load(const format::Tree& tree, format::PageSource& pages);

  // The file that has the row with that index.
  size_t FileAt(uint64_t index) const;
  // The file among whose rows those stand. None if they lie between two, where one has gone.
  std::optional<size_t> HostOf(const format::Moves::Move& move) const;

  std::vector<format::FileEntry> files;
  std::vector<uint64_t> starts = {0};    // the index of each one's first row, and then the end
  std::map<std::string, size_t> places;  // by name
  format::Moves moves;
  std::vector<std::optional<size_t>> holders;  // of each of their homes
  std::vector<Slice> slices;                   // They point into `moves`, so make no copy.
};

}  // namespace lacuna::publish
