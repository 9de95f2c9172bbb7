// What a command means by a name whose rows an export has put into other files: see
// record/lent_rows.h.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

#include "publish/change/facts.h"

namespace lacuna::publish {

// By the names in the change's scope, the files that would keep rows of theirs. `contents` knows
// what leaves.
Result<std::map<std::string, std::set<rules::Published>>> FindLentRows(
    Table& table, const format::Root& draft, const Change& change, const Terms& terms,
    rules::Contents& contents, const Workspace& workspace);

// For a change that has passed that check. The names whose rows it ends start afresh, and `taken`
// may bring lent rows. `inputs` are the files that it rewrites.
Status RecordLoans(Table& table, const Change& change, const Terms& terms,
                   std::span<const rules::Published> inputs,
                   std::span<const StagedFile* const> taken, rules::Contents& contents);

}  // namespace lacuna::publish
