// Finding files that 0.2.0 took in beside the originals that it had exported them from.
#pragma once

#include <span>
#include <vector>

#include "publish/check/check.h"

namespace lacuna::publish {

// Such an export has `k-a/` for a folder `k=a/`, and other bytes. The two files count as doubles if
// they have as many rows, and the same bounds in every column.
void FindExportedTwins(const Table& table, const format::Root& root,
                       std::span<const format::FileEntry> files, std::vector<Finding>& findings);

}  // namespace lacuna::publish
