// Putting a change's files into the table's order, and cutting merged files around them.
#pragma once

#include <vector>

#include "base/result.h"
#include "format/tree/tree_edit.h"
#include "publish/change/change.h"
#include "publish/change/removals.h"
#include "publish/change/sift.h"

namespace lacuna::publish {

// Adds the removals and `entries` to `edit`, which has the updates and the published ids. `head` is
// the version that is edited, and `draft` has the next one's number and columns.
Status Arrange(Table& table, const format::Root& head, const format::Root& draft,
               const Change& change, const Removed& removed, const Arrivals& arrivals,
               std::vector<format::FileEntry> entries, format::TreeEdit& edit);

}  // namespace lacuna::publish
