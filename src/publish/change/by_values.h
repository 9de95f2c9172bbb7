// Changes that replace rows by their values: an upsert, and --replace-where. Each is a deletion
// beside which files are added. Afterwards the keys, or the condition, have exactly the given rows.
#pragma once

#include <set>
#include <span>
#include <string>

#include "base/result.h"
#include "publish/change/change.h"
#include "publish/merge/deletion.h"

namespace lacuna::publish {

// The change without the files that it passes over. Those that are refused go into `problems`, as
// does a file of --replace-where that has a row which the condition does not match.
Result<Change> Narrow(Table& table, const format::Root& draft, const Change& change,
                      const Workspace& workspace, Problems& problems);

// The names of the files that lose rows, and of the files that were merged into those and do.
Result<std::set<std::string>> FindCorrected(Table& table, const format::Tree& tree,
                                            const Deletion& deletion, const Workspace& workspace);

// Values say what such a change replaces, and names don't. So a file whose name stays in use gets a
// part of its id after its stem.
Status GiveFreeNames(Table& table, const format::Tree& tree, std::span<const Removal> removals,
                     Change& narrowed, const Workspace& workspace);

// The name under which the table has the file, or else its own.
Result<std::string> NameInTable(Table& table, const format::Root& draft, const StagedFile& file);

}  // namespace lacuna::publish
