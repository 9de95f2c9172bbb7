// Making one file of the rows of others, in their order, with small row groups joined.
#pragma once

#include <span>
#include <vector>

#include "base/result.h"
#include "publish/export.h"
#include "publish/head/table.h"
#include "publish/rows/row_editor.h"
#include "publish/workspace.h"

namespace lacuna::publish {

// Equal for files whose columns are stored alike, and mean the same to the table.
Digest KindOf(const format::FileEntry& file, const format::Footer& footer,
              const format::Root& root);

// So many neighbours from `first` on.
struct FileRun {
  size_t first = 0;
  size_t count = 0;
};

// Cuts `files` into runs that JoinFiles can join without writing a large row group again, which
// hosts would have to fetch again. A run either is of one kind, or has no large row group.
std::vector<FileRun> RunsThatKeepChunks(const format::Root& root,
                                        std::span<const format::FileEntry> files,
                                        std::span<const format::FooterPtr> footers);

// `files` are of `root`, have the same folder values, and some rows between them. Each entry's id
// is the one that it was published under. Marked rows stay. If their schemas differ, `rewrite`
// first gives them all the version's columns. Dropped columns are left out. The output knows which
// part each row came from. The engine must read the same rows from it, or this fails with kCorrupt
// (rewrite_mismatch).
Result<EditedFile> JoinFiles(Table& table, const format::Root& root,
                             std::span<const format::FileEntry> files,
                             std::span<const format::FooterPtr> footers, const Rewriter& rewrite,
                             const Workspace& workspace);

// Its steps, of which only the first needs the origins, and only the last decodes. The copies lie
// one after another from `start` in `spool`, which must outlive them.
Status FetchCopies(Table& table, std::span<const format::FooterPtr> footers, File& spool,
                   uint64_t start = 0);
std::vector<format::SealedFile> CopiesIn(const File& spool,
                                         std::span<const format::FooterPtr> footers);
Result<EditedFile> JoinCopies(const format::Root& root, std::span<const format::FileEntry> files,
                              std::vector<format::SealedFile> copies, const Rewriter& rewrite,
                              const Workspace& workspace);

}  // namespace lacuna::publish
