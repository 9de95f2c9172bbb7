// What a root records of a live table: one whose small files the origins merge, and whose old
// versions they expire. journal/days-tail.md gives the reasons.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "format/root.h"

namespace lacuna::format {

// In a table's properties: "SECONDS SINCE", or "off" once a user has said that it is not live.
inline constexpr const char* kLiveProperty = "live";

inline constexpr std::chrono::seconds kUsualKeepVersions = std::chrono::hours(1);
inline constexpr std::chrono::seconds kKeepVersionsMax = std::chrono::years(100);

struct Live {
  // How long a version stays after it has stopped being the latest. At least a second.
  std::chrono::seconds keep_versions = kUsualKeepVersions;
  // The version that made the table live. Earlier versions and their files are left alone.
  uint64_t since = 0;

  bool operator==(const Live&) const = default;
};

// Empty unless the table is live.
std::optional<Live> LiveOf(const Root& root);

// These edit a draft, which has its number. A table that is live already keeps its `since`.
void MakeLive(Root& draft, std::chrono::seconds keep_versions);
void EndLive(Root& draft);
// For a writer that was told nothing: it overrules no user.
void MakeLiveUnlessSaid(Root& draft, std::chrono::seconds keep_versions = kUsualKeepVersions);

// It lasts while the table is not live.
std::chrono::seconds StatedKeepVersions(const Root& root);

}  // namespace lacuna::format
