// What bounds tell of the rows of a published file, even one that was merged.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/result.h"
#include "publish/contents.h"
#include "publish/head/table.h"
#include "publish/input/staged_file.h"

namespace lacuna::publish {

struct Extent {
  uint64_t rows = 0;
  std::vector<format::Bounds> columns;  // in the order of the basis
  bool is_shared = false;      // with the other parts of a merged file, whose rows it also counts
  bool counts_others = false;  // If so, some of those were not asked about.
};

bool MayShareValue(const format::Bounds& a, const format::Bounds& b);

bool MayShareRow(const Extent& a, const Extent& b);
// False unless both are integers or times, since other bounds may have been rounded.
bool IsBelow(const std::optional<format::Value>& a, const std::optional<format::Value>& b);
// The place of the first timestamp among the columns, or else of the first date.
std::optional<size_t> ClockOf(const format::Root& root);
// `root` with only the columns that say where a row belongs: its partition, and its first time.
format::Root WithPlacingColumns(format::Root root);
// Whether some column has values in both, and none that they share.
bool AreApart(const Extent& a, const Extent& b);
// Whether `holders` together have enough rows, and the values, to have all those of `file`.
bool MayHoldAll(std::span<const Extent> holders, const Extent& file);

Extent ExtentOf(const format::FileEntry& file, const format::Root& basis);
Extent ExtentOf(const StagedFile& file, const format::Root& basis);
// Of files of `basis`. Those whose rows were sorted together each get the bounds of them all.
Result<std::vector<Extent>> ExtentsOf(Table& table, const format::Root& basis,
                                      std::span<const Published> inputs);

// Like ExtentsOf, but takes the bounds of such a file from before the re-sort, unless that version
// has expired.
Result<std::vector<Extent>> OwnExtentsOf(Table& table, const format::Root& basis,
                                         std::span<const Published> inputs);

// Those of `files` that `basis` has, less the parts of merged files that are among them.
Result<std::vector<Published>> WithoutOverlap(Table& table, const format::Root& basis,
                                              std::span<const Published> files);
// Whether `outputs` are known to have as many rows as `inputs`, which are files of `basis`.
Result<bool> RowsAddUp(Table& table, const format::Root& basis, std::span<const Published> inputs,
                       std::span<const StagedFile* const> outputs);

// Those of `files`, which `root` has, that may be of the partition and time of one of `others`.
Result<std::vector<Published>> FilesNear(Table& table, const format::Root& root,
                                         std::span<const Published> files,
                                         std::span<const StagedFile* const> others);

}  // namespace lacuna::publish
