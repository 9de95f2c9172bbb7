// The rows that one version of a table has and an earlier one lacks, as files.
#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "format/file_entry.h"
#include "format/root.h"
#include "format/tree/page.h"

namespace lacuna::format {

// The operation of a version that deleted rows.
inline constexpr const char* kDeleteOperation = "delete";

using ParentSource = std::function<Result<Root>(const Root& child)>;
// Gives a footer with the file's list of parts.
using PartsSource = std::function<Result<FooterPtr>(const FileEntry& merged)>;

// Those of `names` whose files in `version` were published after the version with that number.
// Ids can't tell, since a correction may bring back the same bytes. For a file that was merged with
// such a one, it goes back to before the merge.
Result<std::set<std::string>> PublishedAfter(uint64_t number, Root version,
                                             std::vector<std::string> names, PageSource& pages,
                                             const ParentSource& parent_of);

// Files with exactly the rows of those published files that `later` has and `earlier` lacks, in
// order. A file that was published again, or got rows back, counts in full. Compaction adds
// nothing, and nor does a Rewrite. Where it has merged such a file with older ones, the file is
// taken from the last version that had it on its own, which `parent_of` leads to. If rows have left
// since, it is the merged file with more marks, which may not fit a page. Fails with kInvalid
// (rows_mixed) if neither the history nor that file's footer tells those. So it does if a file that
// got rows back was then merged or lost rows again, or if a rollback undid a deletion from a merged
// file and nothing tells whose rows those were.
//
// It reads only pages that the two versions don't share, and the paths to the names in them.
Result<std::vector<FileEntry>> FindAddedFiles(const Root& earlier, const Root& later,
                                              PageSource& pages, const ParentSource& parent_of,
                                              const PartsSource& parts_of);

}  // namespace lacuna::format
