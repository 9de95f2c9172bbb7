// One request of a batched read, and how it is getting on.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <stop_token>
#include <vector>

#include "base/clock.h"

namespace lacuna::net {

// A read looks at its lanes this many times in each hedge delay.
inline constexpr unsigned kTicksPerHedge = 4;

// The rate of a growing count over its last few ticks.
class RateMeter {
 public:
  void Tick(uint64_t total_bytes) {
    if (samples_.size() > kWindowTicks) samples_.pop_front();
    samples_.push_back({Clock::now(), total_bytes});
  }

  // Absent until a whole window has passed.
  std::optional<double> BytesPerSecond() const {
    if (samples_.size() <= kWindowTicks) return std::nullopt;
    return static_cast<double>(samples_.back().bytes - samples_.front().bytes) /
           Seconds(samples_.back().time - samples_.front().time);
  }

 private:
  static constexpr size_t kWindowTicks = kTicksPerHedge + 1;

  struct Sample {
    Deadline time;
    uint64_t bytes = 0;
  };
  std::deque<Sample> samples_;
};

struct Lane {
  size_t member = 0;
  std::vector<size_t> items;
  uint64_t bytes_expected = 0;
  std::stop_source stop;

  Deadline started = Clock::now();
  uint64_t bytes_received = 0;
  RateMeter meter;  // From the first byte on.
  // Silence is counted in ticks, not in time, so that a stall of our own thread is not mistaken for
  // the origin's.
  unsigned silent_ticks = 0;
  unsigned ticks = 0;
  // It has been silent so long that its items are being asked for elsewhere too.
  bool doubted = false;
  bool hedge = false;  // It was started for items that a doubted lane has too.

  // Set on a probe: a short request that shows whether another origin is faster than a lane that
  // seems slow, or whether the limit is our own link.
  struct Probed {
    size_t member = 0;
    double bytes_per_second = 0;
  };
  std::optional<Probed> probed;

  double MeanRate() const {
    return static_cast<double>(bytes_received) / Seconds(Clock::now() - started);
  }
  bool dropped() const { return stop.stop_requested(); }
  bool flowing() const { return bytes_received > 0 && !doubted && !dropped(); }
};

}  // namespace lacuna::net
