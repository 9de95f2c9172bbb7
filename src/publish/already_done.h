// Whether a version is as a change would leave it. Where that can't be told, it is not.
#pragma once

#include <cstdint>

#include "base/result.h"
#include "publish/change.h"

namespace lacuna::publish {

// Whether `root` has the settings that the change gives the table.
bool HasProperties(const format::Root& root, const Change& change);
// Whether `root` has all that the change adds or sets, and nothing that it takes away. `made_at` is
// the number of the version that is said to have made the change.
Result<bool> Reflects(Table& table, const format::Root& root, const Change& change,
                      uint64_t made_at, const Workspace& workspace);

// Whether `latest` lacks the rows of one of the change's files, which were taken out after the
// commit that made `earlier`. A new run would leave such a file out, so Reflects does not tell.
Result<bool> LostFilesSince(Table& table, const format::Root& latest, const Change& change,
                            const net::Version& earlier);
// The change without its removals of files that came into one of its removed folders after the
// commit of version `made_at`, if the version before that one is there to tell.
Result<Change> WithoutLaterFiles(Table& table, Change change, uint64_t made_at);

// Whether a change that adds files, and removes others or deletes rows, only repeats an earlier
// commit. `head` is a draft of the next version.
Result<bool> WasApplied(Table& table, const format::Root& head, const Change& change);
// Fails with kConflict (already_published) if it does not, and yet the table has some of the files.
Result<bool> DeletionWasApplied(Table& table, const format::Root& head, const Change& change,
                                const Workspace& workspace);

}  // namespace lacuna::publish
