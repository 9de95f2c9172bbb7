// The rule for commits that overlap: a change commits only if the rows in its scope are what they
// were in the version that it read.
#pragma once

#include "publish/change/change.h"

namespace lacuna::publish {

// Adds to `problems` whatever has changed in the scope, which is the files and folders that the
// change names, the whole table for --replace-all, or the rows that a staged list deletes. `head`
// is an empty root if there is no table, and `draft` follows it.
Status CheckBasis(Table& table, const format::Root& head, const format::Root& draft,
                  const Change& change, const Workspace& workspace, Problems& problems);

// For --based-on: files that were made from `basis` would bring back the columns that have been
// taken away since.
Status CheckRewriteStillFits(const format::Root& basis, const format::Root& draft,
                             bool replace_all);

}  // namespace lacuna::publish
