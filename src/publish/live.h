// `lacuna live` and `lacuna merge`: making a table live, and merging its small files.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>

#include "base/result.h"
#include "format/tree/live_plan.h"
#include "net/append.h"
#include "publish/head/commit.h"
#include "publish/merge/decoder.h"
#include "publish/workspace.h"

namespace lacuna::publish {

struct LiveSetting {
  bool live = true;
  // Absent: as the table says, or else the usual.
  std::optional<std::chrono::seconds> keep_versions;
};
// Makes no version if the table is so already.
Result<Outcome> SetLive(Table& table, const LiveSetting& setting);

struct LiveMerged {
  uint64_t inputs = 0;
  uint64_t outputs = 0;
};
// Makes the merges that are due in the latest version, among files written in version `since` or
// later. Each is a commit of its own, and is passed over if another commit has changed its files.
// Any number of these may run at once, and die at any moment. If a merge fails, it tries the rest
// before it returns that error. Only `decoder` decodes the files.
Result<LiveMerged> MergeLive(Table& table, format::MergeLevel level, uint64_t since,
                             const DecoderRunner& decoder, const Workspace& workspace);

// A drafter that also takes the merges which MergeLive() sends.
net::AppendDrafter WithLiveMerges(net::AppendDrafter draft, std::shared_ptr<net::TlsContext> tls);

}  // namespace lacuna::publish
