// What bounds tell of the rows of a published file, even one that was merged.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/result.h"
#include "publish/head/table.h"
#include "publish/input/staged_file.h"
#include "publish/workspace.h"
#include "rules/record/contents.h"

namespace lacuna::publish {

struct Extent {
  uint64_t rows = 0;
  std::vector<format::Bounds> columns;  // in the order of the basis
  bool is_shared = false;  // with the other parts of a merged file, whose rows it also counts
};

bool MayShareValue(const format::Bounds& a, const format::Bounds& b);

// Whether rows with the bounds that `other` gives for each column of `basis` may be the rows of
// `extent` again, corrected or not. A correction may differ from its row in any value but its key.
// It is taken to stay within the extent's times, as it would have to for --replace-where.
bool MayRestate(const format::Root& basis, const Extent& extent,
                const std::function<format::Bounds(size_t column)>& other);

Extent ExtentOf(const format::FileEntry& file, const format::Root& basis);
Extent ExtentOf(const StagedFile& file, const format::Root& basis);
// Of files of `basis`. Those whose rows were sorted together each get the bounds of them all.
Result<std::vector<Extent>> ExtentsOf(Table& table, const format::Root& basis,
                                      std::span<const rules::Published> inputs);

// The rows that a version has of the file that was published under that name. Nothing if the file
// that absorbed it does not tell its parts.
Result<std::optional<uint64_t>> CountRowsOf(Table& table, const std::string& name,
                                            const format::NamedFile& named,
                                            const Workspace& workspace);

}  // namespace lacuna::publish
