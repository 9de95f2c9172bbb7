// Keeps a site's large downloads from filling the queue of its uplink, where small ones would wait
// and lose packets.
//
// Every flow over the uplink sees the same queue. So each host narrows its large flows' receive
// windows while that is longer than a small part of the round trip, and widens them while it is
// shorter. Hosts need not know of each other, nor the uplink's rate.
// A queue that this does not shorten is other traffic's, and the host then stops yielding to it
// until a later download begins with no such queue.
// journal/uplink-pacing.md has the measurements.
#pragma once

#include <cstdint>
#include <optional>

#include "base/clock.h"

namespace lacuna::net {

// Not thread-safe.
class Uplink {
 public:
  // What a large flow from an origin has lately done.
  struct Flow {
    uint64_t bytes = 0;
    Duration span{};  // in which they came
    Duration least_round_trip{};
    Duration round_trip{};  // with its queues
  };

  // Gives the bytes that each such flow may have under way, or nothing if there is no limit.
  std::optional<double> Report(const Flow& flow, Deadline now);

 private:
  struct Period {
    Deadline began;
    double bytes = 0;
    double flow_seconds = 0;
    double byte_seconds = 0;  // The round trips, weighted.
    double byte_seconds_least = 0;
  };

  void EndPeriod(Deadline now);

  Period period_;
  Deadline reported_at_;
  std::optional<double> window_bytes_;
  int idle_periods_ = 0;     // In a row, with next to no queue.
  double long_seconds_ = 0;  // For which the queue has been too long in spite of windows.
  int narrowest_periods_ = 0;
  std::optional<Deadline> unpaced_until_;  // At least.
};

}  // namespace lacuna::net
