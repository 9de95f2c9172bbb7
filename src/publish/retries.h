// What a command does when it finds that its id has already made a version.
#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"
#include "publish/change.h"

namespace lacuna::publish {

// Whether every version after that one has its rows and columns.
Result<bool> OnlyUpkeepSince(Table& table, const net::Version& earlier);

enum class IdFrom : uint8_t { kUser, kSeries };

// Succeeds only if `earlier` is this change's commit, and the table is still as it asks. `request`
// is what the change would record: see format/request.h. Fails with kConflict otherwise, as
// commit_id_in_use or retry_undone.
Status CheckRetry(Table& table, const Change& change, const std::string& request,
                  const net::Version& earlier, IdFrom id_from, const Workspace& workspace);

}  // namespace lacuna::publish
