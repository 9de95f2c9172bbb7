// The files by which two versions differ, found without opening the pages that they share.
#pragma once

#include <vector>

#include "base/result.h"
#include "format/file_entry.h"
#include "format/root.h"
#include "format/tree/page.h"

namespace lacuna::format {

// Each is in the table's order.
struct TreeDiff {
  std::vector<FileEntry> added;
  std::vector<FileEntry> removed;
};

// Empty if so many pages differ that the change must be a bulk load.
Result<TreeDiff> DiffTrees(const Tree& before, const Tree& after, PageSource& source);

// The files that were written at `version` or later. It leaves out those below a page for which
// `source` gives null.
Result<std::vector<FileEntry>> FilesSince(const Tree& tree, uint64_t version, PageSource& source);
// The same, for those that were written last.
Result<std::vector<FileEntry>> NewestFiles(const Tree& tree, PageSource& source);

}  // namespace lacuna::format
