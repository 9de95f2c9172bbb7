// Making one file of several, with every chunk copied verbatim.
#pragma once

#include <span>

#include "base/result.h"
#include "format/footer.h"
#include "publish/table.h"
#include "publish/workspace.h"

namespace lacuna::publish {

// Fetches the inputs into a temporary file, decodes and seals that as a publish would, checks it
// against the inputs, and uploads it. Returns its footer.
Result<format::FooterPtr> MergeFiles(Table& table, std::span<const format::FooterPtr> inputs,
                                     size_t threads_max, const Workspace& workspace);

// Fails with kCorrupt (compaction_mismatch) unless `output` has exactly the inputs' columns, and
// their row groups in order, with the same rows, chunk hashes and decoded bounds.
Status CheckMerged(std::span<const format::FooterPtr> inputs, const format::Footer& output);

}  // namespace lacuna::publish
