// The rows that a Delta table has deleted from a file without writing it again.
#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "sync/store/store.h"

namespace lacuna::sync {

// `descriptor` is an action's `deletionVector`, of the table at `root`. The places ascend. Throws
// if the descriptor or the vector is malformed.
Result<std::vector<uint64_t>> ReadDeletionVector(Store& store, const std::string& root,
                                                 const nlohmann::json& descriptor);

// A `path` in Delta's log is escaped, and is absolute or below `root`.
Result<std::string> DeltaUrl(const std::string& root, const std::string& path);

}  // namespace lacuna::sync
