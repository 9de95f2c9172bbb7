// The rows that one version of a table has and an earlier one lacks, as files.
#pragma once

#include <functional>
#include <vector>

#include "base/result.h"
#include "format/file_entry.h"
#include "format/root.h"
#include "format/tree/page.h"

namespace lacuna::format {

using ParentSource = std::function<Result<Root>(const Root& child)>;

// Files with exactly the rows of those published files that `later` has and `earlier` lacks, in
// order. Compaction adds nothing. Where it has merged such a file with older ones, the file is
// taken from the last version that had it on its own, which `parent_of` leads to. Fails with
// kInvalid (rows_mixed) if there is none, or rows have left the merged file since.
//
// It reads only pages that the two versions don't share, and the paths to the names in them.
Result<std::vector<FileEntry>> FindAddedFiles(const Root& earlier, const Root& later,
                                              PageSource& pages, const ParentSource& parent_of);

}  // namespace lacuna::format
