// Commands whose folder and whose --remove may each undo what the other asks for. Only a whole
// command shows that, where sift.h judges each file.
#pragma once

#include <span>

#include "base/result.h"
#include "publish/change.h"
#include "publish/sift.h"

namespace lacuna::publish {

// Adds to `problems`, as rows_in_doubt, each file that was only found in a folder, and that is
// removed and would go straight back in unchanged, beside a new file or as the old day of a window.
// One that has a cause to go back in gets a note in `arrivals` instead. One cause is that a job
// replaces it at every run: see standing.h.
// `head` is a draft of the next version. Fails only if metadata can't be read.
Status CheckRemovalsAreClear(Table& table, const format::Root& head, const Change& change,
                             std::span<const Removal> removals, Arrivals& arrivals,
                             Problems& problems);

// Whether a change that would leave the files as they are is the user's answer to such a refusal.
// Only a version can record that.
Result<bool> AsksToReplaceAlways(Table& table, const format::Root& head, const Change& change);

}  // namespace lacuna::publish
