// A Delta table as a source.
#pragma once

#include <optional>
#include <string>

#include "base/result.h"
#include "sync/snapshot.h"
#include "sync/store/store.h"

namespace lacuna::sync {

// Its latest version, or nothing if `root` is no Delta table. `store` must outlive the result.
// PartitionTimes explains `partition_zone`.
// `known` is as for ReplayDeltaLog.
Result<std::optional<SourceSnapshot>> ReadDelta(Store& store, const std::string& root,
                                                const std::string& partition_zone,
                                                std::string_view known);

}  // namespace lacuna::sync
