// Whether a version is as a change would leave it. Where that can't be told, it is not.
#pragma once

#include "base/result.h"
#include "publish/change/change.h"

namespace lacuna::publish {

// Whether a change that adds files, and removes others or deletes rows, only repeats an earlier
// commit. `head` is a draft of the next version.
Result<bool> WasApplied(Table& table, const format::Root& head, const Change& change,
                        const Workspace& workspace);

// For a change that is known to have been made: whether it put its files in the place of others,
// and `head` has all their rows, even if merged, and none of those others.
Result<bool> ReplacementStands(Table& table, const format::Root& head, const Change& change,
                               const Workspace& workspace);

}  // namespace lacuna::publish
