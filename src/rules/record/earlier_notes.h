// Reading the notes in which releases up to 0.5.0 traced rows from file to file. None is written
// any more, and each only ever causes a refusal.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "rules/record/contents.h"

namespace lacuna::rules {

// Where a rewrite, a replacement or an export put the rows of this name.
Result<std::optional<Fold>> FindEarlierFold(const format::Tree& tree, format::PageSource& pages,
                                            const std::string& name);

// Whether an upsert has corrected rows of the tree, or of the table that it was exported from.
Result<bool> HasEarlierUpserts(const format::Tree& tree, format::PageSource& pages);

// The names of those upserts' files, and of the files that they corrected.
Result<std::set<std::string>> NamesInEarlierUpserts(const format::Tree& tree,
                                                    format::PageSource& pages);

// Whether the tree has a merged file of another table, which 0.2.0 took from an export without
// recording its originals. If that has to be looked up, this reads the whole name index, and adds a
// note to `notes` that spares later calls.
Result<bool> HasUnrecordedExport(const format::Tree& tree, format::PageSource& pages,
                                 std::map<std::string, std::string>& notes);

// The last version in which a release before 0.5.0, which noted no replacement, may have published
// one of the tree's files. It is 0 if there is none. Reads the whole name index.
Result<uint64_t> LastUntracedVersion(const format::Tree& tree, format::PageSource& pages);

}  // namespace lacuna::rules
