// Making one file of the row groups of others, with every chunk copied verbatim.
#pragma once

#include <span>
#include <vector>

#include "base/result.h"
#include "format/file_entry.h"
#include "format/footer.h"
#include "format/merge.h"
#include "format/root.h"
#include "publish/head/table.h"
#include "publish/rows/parts.h"
#include "publish/rows/row_editor.h"
#include "publish/workspace.h"

namespace lacuna::publish {

// Fetches the inputs into a temporary file, decodes and seals that as a publish would, and checks
// it against the inputs.
Result<EditedFile> MakeMerged(Table& table, std::span<const format::FooterPtr> inputs,
                              const format::MergeOptions& options, size_t threads_max,
                              const Workspace& workspace);

// Parts go by the ids of the user's files, which differ from those of files that were sorted or
// have lost rows.
Result<std::vector<format::FileEntry>> AsPublished(Table& table, const format::Tree& tree,
                                                   std::vector<format::FileEntry> files);

// How many of `count` files to work on side by side, if each may take that much temporary space.
size_t FilesAtOnce(size_t count, uint64_t bytes_each, size_t jobs);

// Whether its parts' rows were sorted together. Those of a live merge only share row groups.
bool IsResorted(const format::Footer& footer);
// How the names of files that were merged and sorted start, given SortOrder::Text().
std::string SortedNamePrefix(std::string_view order);

// Fails with kCorrupt (compaction_mismatch) unless `output` has exactly the inputs' columns, and in
// order their row groups that are not omitted, with the same rows, chunk hashes and decoded bounds.
Status CheckMerged(std::span<const format::FooterPtr> inputs, const format::MergeOptions& options,
                   const format::Footer& output);

// The entry, under a new name, of a file merged from `inputs`, whose compatibility keys are equal.
format::FileEntry DescribeMerged(std::span<const format::FileEntry> inputs,
                                 const format::Footer& footer, const format::Root& root);

}  // namespace lacuna::publish
