// An upsert, as a deletion of some files' keys beside which those files are added.
#pragma once

#include <set>
#include <span>
#include <vector>

#include "base/result.h"
#include "publish/change/change.h"
#include "publish/merge/deletion.h"

namespace lacuna::publish {

// Whether an upsert is sure to leave the file out, whatever its other files are.
Result<bool> UpsertPassesOver(Table& table, const format::Root& draft, const StagedFile& file);

// The files that rules/upserts.h applies. Fails with kConflict (rows_in_doubt) if it refuses one.
Result<std::vector<const StagedFile*>> FindFilesToUpsert(Table& table, const format::Root& draft,
                                                         const Change& change,
                                                         const Workspace& workspace);

// The change with only those files.
Result<Change> NarrowUpsert(Table& table, const format::Root& draft, const Change& change,
                            const Workspace& workspace);

// Fails with kConflict if one row would replace several, or would lack a column in which the old
// rows may have values, unless a flag allows that.
Status CheckUpsertLosesNothing(Table& table, const format::Root& draft, const Change& upsert,
                               const format::KeySet& keys, const Deletion& deletion);

// For each of the upsert's files, the published files whose rows it replaces.
Result<std::vector<std::set<rules::Published>>> FindCorrected(Table& table,
                                                              const format::Tree& tree,
                                                              const Change& upsert,
                                                              const Deletion& deletion,
                                                              const Workspace& workspace);

// Keys say what an upsert replaces, and names don't. So a file whose name stays in use gets a part
// of its id after its stem.
Status GiveFreeNames(Table& table, const format::Tree& tree, std::span<const Removal> removals,
                     Change& upsert, const Workspace& workspace);

// The name under which the table has recorded the file, or else its own.
Result<std::string> NameInTable(Table& table, const format::Root& draft, const StagedFile& file);

}  // namespace lacuna::publish
