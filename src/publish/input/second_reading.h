// Some columns can be read, exactly, as another kind of type than their own: floats that are all
// whole as integers, and INT96 timestamps, which don't say what they are, as instants in UTC. A
// staged file of N columns gives the bounds of column i under that reading as those of column N +
// i.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "format/columns/widening.h"
#include "format/footer.h"
#include "format/seal.h"
#include "publish/head/table.h"
#include "publish/input/staged_file.h"

namespace lacuna::publish {

void AddSecondReadings(const format::Footer& footer, const format::FileFacts& facts,
                       StagedFile& file);

// For each of the file's own columns.
std::vector<format::ColumnValues> ValuesOf(const StagedFile& file);
// What one of the table's files stores of that column, if anything. A footer does not say whether
// floats are whole, so they count as that only if the column's type proves it.
std::optional<format::ColumnValues> ValuesOf(const format::FileEntry& file,
                                             const format::Footer& footer,
                                             const format::Column& column);

// Whether every value that the files have in the column is stored as INT96, or as a legacy
// timestamp that an earlier release read without its zone. It reads footers until it finds one that
// says otherwise.
Result<bool> IsAllInt96(Table& table, std::span<const format::FileEntry> all,
                        const format::Column& column);

}  // namespace lacuna::publish
