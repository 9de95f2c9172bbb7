// How a backup's tables are put onto a tier that lacks them. Both calls are JSON, by POST, must go
// to one and the same origin, and need the right to publish every table.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "format/token.h"
#include "net/moment_wire.h"

namespace lacuna::net {

// A HistoryReply: versions of one table, which the origin keeps aside. The reply is empty.
inline constexpr std::string_view kStageHistoryPath = "/v1/admin/stage-history";
// A RestoreRequest, once every version has been staged and the blobs of those that have not expired
// are uploaded. All the tables appear at once. The reply is empty.
inline constexpr std::string_view kRestorePath = "/v1/admin/restore";
// The stage of every restore's uploads. It has ended for a table that has a version.
inline constexpr const char* kRestoreStage = "restore";

struct RestoreRequest {
  struct Table {
    format::Token head;
    uint64_t expired_below = 0;
    std::vector<Run> spared;  // Below that, yet not expired.
    std::vector<uint64_t> kept;
    uint64_t dropped_through = 0;
    std::vector<Run> dropped;  // Above that.
    // HeadsReply::Found::state, if the backup has it. The fields above overrule it, since they go
    // by the blobs that the backup has.
    std::string state;
    std::map<std::string, uint64_t> partners;  // In place of it: those that the commits' ids show.
  };

  std::vector<Table> tables;
  std::vector<Tag> tags;
  std::vector<Tag> removed_tags;  // Their names stay taken. Their tables need not be restored.
};

}  // namespace lacuna::net
