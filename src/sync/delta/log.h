// A Delta table's log (PROTOCOL.md of delta-io/delta), replayed up to its latest version.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "sync/snapshot.h"
#include "sync/store/store.h"

namespace lacuna::sync {

// The actions that are in force. Each `add` lacks its statistics, and they are in the log's order.
struct DeltaState {
  uint64_t version = 0;
  nlohmann::json protocol;
  nlohmann::json metadata;
  std::vector<nlohmann::json> adds;
};

// Empty if `root` has no log. Fails with kInvalid (bad_source) if a version is missing from it.
// `known` is empty, or a version up to which the order of the files does not matter.
Result<std::optional<DeltaState>> ReplayDeltaLog(Store& store, const std::string& root,
                                                 std::string_view known);

// The commits after version `after`, up to `last`. Empty if the log has lost any of them.
Result<std::optional<std::vector<SourceCommit>>> ReadDeltaCommits(Store& store,
                                                                  const std::string& root,
                                                                  std::string_view after,
                                                                  uint64_t last);

// Empty for an action whose file has lost no rows.
std::string DeletionVectorId(const nlohmann::json& action);

}  // namespace lacuna::sync
