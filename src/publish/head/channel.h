// What a version records of each channel. It lies in the root's properties, so every commit passes
// it on, and it is backed up and expires with the rows that it speaks of.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "format/root.h"

namespace lacuna::publish {

// Every root lists them all.
inline constexpr size_t kChannelsMax = 1000;

struct Channel {
  // What the offset is: a count of rows, or the source's own number. Steps carry these values.
  enum class Counts : uint8_t { kUnknown = 1, kRows = 2, kOwn = 3 };

  // Drawn anew for each commit to the channel, and known only to its writer. The next commit must
  // name it, so none lands twice, out of order, or after another writer's.
  std::string stamp;
  std::optional<int64_t> offset;
  Counts counts = Counts::kUnknown;

  // As a property's value. Empty without a stamp, which stands for no channel.
  std::string Encode() const;
  bool operator==(const Channel&) const = default;
};

Status CheckChannelName(std::string_view name);
std::string NewStamp();
bool IsStamp(std::string_view text);

std::string ChannelProperty(std::string_view name);
bool IsChannelProperty(std::string_view key);
Channel FindChannel(const format::Root& root, std::string_view name);
std::map<std::string, Channel> ChannelsOf(const format::Root& root);

// The stamp of all the channels that a table lacks. It is drawn anew whenever one goes, so that a
// commit which was made for an absent channel can't land after that has come and gone.
inline constexpr const char* kVacancyProperty = "channel_vacancy";
// What the channel's next commit must name.
std::string StampOf(const format::Root& root, std::string_view name);

// For a rollback, whose `draft` has an earlier version's offsets. Shuts out the writer of each
// channel that has moved since.
void RestampChannels(const format::Root& head, format::Root& draft);

}  // namespace lacuna::publish
