// One commit to a channel, and the rule by which it lands. Writers and origins both go by this.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "publish/change/change.h"
#include "publish/head/channel.h"

namespace lacuna::publish {

// The names of channels' files start with this.
inline constexpr std::string_view kFedFolder = "live/";

struct ChannelStep {
  std::string channel;
  std::string from;  // What StampOf() must give for the channel.
  Channel to;
  std::vector<StagedFile> files;  // None if the step only takes the channel, or moves its offset.
  std::optional<Duration> keep_versions;  // To set: see format::Live.
};

// Whether `head` has the step already. Fails with kConflict (shut_out) if it neither has it nor can
// take it, and then no later version can. A table that does not exist has an empty root.
Result<bool> HasStep(const format::Root& head, const ChannelStep& step);

// One version with all the steps. They are of different channels, and `head` can take each.
// Otherwise as DraftChange().
Result<std::optional<Draft>> DraftSteps(Table& table, const std::optional<Snapshot>& head,
                                        std::span<const ChannelStep> steps,
                                        const Workspace& workspace, Problems& problems);

}  // namespace lacuna::publish
