// A replacement says that its scope has exactly the given rows. An addition to that scope which was
// begun or staged before it may therefore have rows that the table has by now.
#pragma once

#include "publish/change/change.h"
#include "publish/change/sift.h"

namespace lacuna::publish {

// Adds a problem if the head has had such a replacement since an arriving file's command read the
// table. Notes the change's own replacements in `arrivals`, for later additions. `draft` has the
// head's tree, or none for --replace-all.
Status TrackReplacements(Table& table, const format::Root& draft, const Change& change,
                         Arrivals& arrivals, const Workspace& workspace, Problems& problems);

}  // namespace lacuna::publish
