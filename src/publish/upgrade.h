// `lacuna upgrade`: closing a table to publishers of 0.5.0 and earlier, and recording what they did
// not. It changes no row. See journal/format-5.md.
#pragma once

#include "base/result.h"
#include "publish/change/change.h"
#include "publish/change/sift.h"
#include "publish/head/commit.h"

namespace lacuna::publish {

// Makes one version, unless the table is upgraded already.
Result<Outcome> Upgrade(Table& table, const Workspace& workspace);

// Fails with kConflict (unknown_format) unless a publish may follow `head`. It may if the table is
// upgraded, or is so plain that the publish can upgrade it with format::MarkUpgraded.
Status CheckNeedsNoUpgrade(Table& table, const format::Root& head, const TypedCommand& typed);

// The number of the last rollback of which the upgrade could not find out what it took out.
inline constexpr const char* kUnrecordedRollbackProperty = "unrecorded_rollback";

// While the table has that property, this adds a problem for any file that may be one of those,
// until `--rolled-back take` has been given once.
void CheckUnrecordedRollback(const Change& change, const Arrivals& arrivals, format::Root& draft,
                             Problems& problems);

}  // namespace lacuna::publish
