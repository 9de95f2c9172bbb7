// Finding keys that an upsert made unique, and whose old rows a replacement has brought back.
#pragma once

#include <span>
#include <vector>

#include "publish/check/check.h"

namespace lacuna::publish {

// It reads the key columns wherever bounds allow a match, for each upsert that some replacement has
// followed. Only its version tells an upsert's keys, so it misses those whose versions have
// expired.
Status FindDoubledKeys(Table& table, const format::Root& root,
                       std::span<const format::FileEntry> files, const Workspace& workspace,
                       std::vector<Finding>& findings);

}  // namespace lacuna::publish
