// The files by which two versions differ, found without opening the pages that they share.
#pragma once

#include <vector>

#include "base/result.h"
#include "format/file_entry.h"
#include "format/root.h"
#include "format/tree/page.h"

namespace lacuna::host::follow {

// Each is in the table's order.
struct TreeDiff {
  std::vector<format::FileEntry> added;
  std::vector<format::FileEntry> removed;
};

// Empty if so many pages differ that the change must be a bulk load.
Result<TreeDiff> DiffTrees(const format::Tree& before, const format::Tree& after,
                           format::PageSource& source);

// The files that were written at `version` or later. It leaves out those below a page for which
// `source` gives null.
Result<std::vector<format::FileEntry>> FilesSince(const format::Tree& tree, uint64_t version,
                                                  format::PageSource& source);
// The same, for those that were written last.
Result<std::vector<format::FileEntry>> NewestFiles(const format::Tree& tree,
                                                   format::PageSource& source);

}  // namespace lacuna::host::follow
