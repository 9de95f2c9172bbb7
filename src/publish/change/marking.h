// Whether a table's rows are marked or erased, and setting the marks that a sync brings.
#pragma once

#include <cstdint>

#include "base/result.h"
#include "publish/change/removals.h"
#include "publish/merge/deletion.h"

namespace lacuna::publish {

// The table's property that --mark and --no-mark set, and its values.
inline constexpr const char* kMarksProperty = "marks";
inline constexpr const char* kMarksOn = "on";
inline constexpr const char* kMarksOff = "off";

// What the table has chosen, or else `usual`.
Means MeansOf(const format::Root& root, Means usual);

// Whether the user's file, of that many rows, is stored by itself with each row in its place.
Result<bool> KeepsRowNumbers(Table& table, const format::NamedFile& file, uint64_t rows);

// Adds Change::marks to `removed`. Fails with kConflict if such a file's state has changed.
Status SetMarks(Table& table, const format::Tree& tree, const Change& change, Removed& removed);

}  // namespace lacuna::publish
