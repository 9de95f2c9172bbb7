#include "publish/head/channel.h"

#include <algorithm>
#include <cctype>
#include <charconv>

#include "base/bytes.h"
#include "base/text.h"

namespace lacuna::publish {
namespace {

constexpr std::string_view kPrefix = "channel/";
constexpr std::string_view kOfRows = " r";
constexpr std::string_view kOfSource = " s";
constexpr size_t kNameBytesMax = 64;
constexpr size_t kStampBytes = 8;

Channel Decode(std::string_view text) {
  const size_t space = text.find(' ');
  Channel channel{.stamp = std::string(text.substr(0, space))};
  if (space != std::string_view::npos)
    std::from_chars(text.begin() + space + 1, text.end(), channel.offset.emplace());
  if (text.ends_with(kOfRows)) channel.counts = Channel::Counts::kRows;
  if (text.ends_with(kOfSource)) channel.counts = Channel::Counts::kOwn;
  return channel;
}

}  // namespace

std::string Channel::Encode() const {
  const std::string_view kind = counts == Counts::kRows  ? kOfRows
                                : counts == Counts::kOwn ? kOfSource
                                                         : "";
  return offset ? std::format("{} {}{}", stamp, *offset, kind) : stamp;
}

Status CheckChannelName(std::string_view name) {
  const auto is_allowed = [](unsigned char each) {
    return std::isalnum(each) != 0 || each == '_' || each == '-' || each == '.';
  };
  if (!name.empty() && name.size() <= kNameBytesMax && std::ranges::all_of(name, is_allowed))
    return {};
  return Fail(Code::kInvalid, Reason::kBadChannelName,
              "'{:.100}' can't name a channel: use 1 to {} letters, digits, '_', '-' and '.'",
              Printable(name), kNameBytesMax);
}

std::string NewStamp() { return HexEncode(RandomBytes(kStampBytes)); }

bool IsStamp(std::string_view text) { return text.size() == 2 * kStampBytes && HexDecode(text); }

std::string ChannelProperty(std::string_view name) { return std::string(kPrefix).append(name); }

bool IsChannelProperty(std::string_view key) { return key.starts_with(kPrefix); }

Channel FindChannel(const format::Root& root, std::string_view name) {
  const auto found = root.properties.find(ChannelProperty(name));
  return found == root.properties.end() ? Channel() : Decode(found->second);
}

std::map<std::string, Channel> ChannelsOf(const format::Root& root) {
  std::map<std::string, Channel> channels;
  for (const auto& [key, value] : root.properties) {
    if (IsChannelProperty(key)) channels[key.substr(kPrefix.size())] = Decode(value);
  }
  return channels;
}

std::string StampOf(const format::Root& root, std::string_view name) {
  const std::string own = FindChannel(root, name).stamp;
  const auto vacancy = root.properties.find(kVacancyProperty);
  return own.empty() && vacancy != root.properties.end() ? vacancy->second : own;
}

void RestampChannels(const format::Root& head, format::Root& draft) {
  if (head.properties.contains(kVacancyProperty))
    draft.properties[kVacancyProperty] = head.properties.at(kVacancyProperty);
  for (const auto& [name, channel] : ChannelsOf(head)) {
    if (FindChannel(draft, name).stamp.empty()) draft.properties[kVacancyProperty] = NewStamp();
  }
  for (const auto& [name, channel] : ChannelsOf(draft)) {
    if (channel == FindChannel(head, name)) continue;
    draft.properties[ChannelProperty(name)] =
        Channel{NewStamp(), channel.offset, channel.counts}.Encode();
  }
}

}  // namespace lacuna::publish
