// Making one file of the rows of others, sorted together.
#pragma once

#include <span>

#include "base/result.h"
#include "publish/export.h"
#include "publish/head/table.h"
#include "publish/rows/row_editor.h"

namespace lacuna::publish {

// Gives its sink each row of some files once, numbered through them all. If empty, their order is
// left to the engine.
using RowNumbers = std::function<Status(const std::function<Status(std::span<const uint64_t>)>&)>;

// Whether a compaction made the file in that order. It reads only the name.
bool IsNamedAsSorted(const format::FileEntry& file, const SortOrder& order);
// Whether all the file's rows are in that order, as far as its footer says.
bool IsSorted(const format::Footer& footer, const SortOrder& order);

// The files' compatibility keys are equal, they have some rows, and each entry's id is the one that
// it was published under. The output knows which part each row came from.
Result<EditedFile> SortFiles(Table& table, const format::Root& root,
                             std::span<const format::FileEntry> files,
                             std::span<const format::FooterPtr> footers, const SortOrder& order,
                             RowEditor& editor, size_t threads_max, const Workspace& workspace,
                             const Rewriter& rewrite, const RowNumbers& known);

}  // namespace lacuna::publish
