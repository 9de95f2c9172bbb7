// A growing file is not recorded, since it may be closed under any name. So the table lists the
// growing files that it has, until a command says what has become of each.
#pragma once

#include <span>

#include "publish/change/change.h"
#include "publish/change/sift.h"

namespace lacuna::publish {

// The table's property. It has a name and a path for each file.
inline constexpr const char* kGrowingProperty = "growing";

bool IsGrowing(const format::Root& root, const std::string& name);

// Brings the list in `draft` up to date. A file that the change gives again without --growing has
// been closed under its own name, and is recorded in `arrivals`. Adds a problem if a new file may
// be a growing one under another name.
Status TrackGrowingFiles(Table& table, const Change& change, std::span<const Removal> removals,
                         Arrivals& arrivals, format::Root& draft, Problems& problems);

}  // namespace lacuna::publish
