// Commands that would remove a file and leave out what may be meant to take its place, because an
// earlier command removed that.
#pragma once

#include <span>

#include "base/result.h"
#include "publish/change.h"
#include "publish/sift.h"

namespace lacuna::publish {

// Adds to `problems`, as rows_in_doubt, each file that stays out as a removed or deleted one, and
// has the bytes or the time of one that leaves with no new file in its place. `head` is a draft of
// the next version. Fails only if metadata can't be read.
Status CheckRemovalsAreFilled(Table& table, const format::Root& head, const Change& change,
                              std::span<const Removal> removals, const Arrivals& arrivals,
                              Problems& problems);

}  // namespace lacuna::publish
