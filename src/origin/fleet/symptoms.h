// What is wrong with a host, as `lacuna cluster hosts` and the metrics name it.
#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "base/release.h"
#include "origin/fleet/fleet_wire.h"

namespace lacuna::origin {

// docs/cluster.md says what each means.
inline constexpr auto kSymptoms = std::to_array<std::string_view>(
    {"silent", "stale", "missing", "slow", "full", "damaged", "outdated", "expiring"});

// Several times the wait between two summaries.
inline constexpr std::chrono::minutes kSilenceOfAbsentHost{3};

struct Examination {
  ReleaseNumber release;  // The origins'.
  Deadline now = Clock::now();
  int64_t now_unix_us = WallMicros();

  bool IsSilent(const Sighting& host) const { return now - host.heard > kSilenceOfAbsentHost; }
  // Of a silent host, only those that are still true.
  std::vector<std::string_view> SymptomsOf(const Sighting& host) const;
};

}  // namespace lacuna::origin
