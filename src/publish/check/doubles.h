// Finding files whose rows a version has twice.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "publish/head/table.h"
#include "publish/workspace.h"
#include "rules/record/contents.h"

namespace lacuna::publish {

struct Double {
  std::string name;         // the one to remove
  std::string holder;       // the file that has its rows: itself, or one that it was merged into
  std::string twin;         // the file that has its bytes, or has replaced a file with them
  bool is_rewrite = false;  // the latter
};

// Leaves out those that were added with --allow-duplicates. Earlier releases kept no record of a
// re-sort, so any unexpired version that replaced files and kept the number of rows counts as one.
Result<std::vector<Double>> FindDoubles(Table& table, const Snapshot& snapshot,
                                        const Workspace& workspace);

}  // namespace lacuna::publish
