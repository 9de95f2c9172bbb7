#include "format/live.h"

#include <algorithm>
#include <format>
#include <sstream>

namespace lacuna::format {

std::optional<Live> LiveOf(const Root& root) {
  const auto property = root.properties.find(kLiveProperty);
  if (property == root.properties.end()) return std::nullopt;
  std::istringstream in(property->second);
  int64_t seconds = 0;
  uint64_t since = 0;
  if (!(in >> seconds >> since) || seconds < 1 || seconds > kKeepVersionsMax.count())
    return std::nullopt;
  return Live{std::chrono::seconds(seconds), since};
}

void MakeLive(Root& draft, std::chrono::seconds keep_versions) {
  const uint64_t since = LiveOf(draft).value_or(Live{.since = draft.number}).since;
  draft.properties[kLiveProperty] = std::format(
      "{} {}", std::clamp(keep_versions, std::chrono::seconds(1), kKeepVersionsMax).count(), since);
}

std::chrono::seconds StatedKeepVersions(const Root& root) {
  if (const std::optional<Live> live = LiveOf(root)) return live->keep_versions;
  const auto property = root.properties.find(kLiveProperty);
  std::istringstream in(property == root.properties.end() ? "" : property->second);
  std::string off;
  int64_t seconds = 0;
  return in >> off >> seconds ? std::chrono::seconds(seconds) : kUsualKeepVersions;
}

void EndLive(Root& draft) {
  draft.properties[kLiveProperty] = std::format("off {}", StatedKeepVersions(draft).count());
}

void MakeLiveUnlessSaid(Root& draft, std::chrono::seconds keep_versions) {
  if (!draft.properties.contains(kLiveProperty)) MakeLive(draft, keep_versions);
}

}  // namespace lacuna::format
