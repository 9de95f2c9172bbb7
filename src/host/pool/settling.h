// Decides when a query has run for long enough to have taken the memory that it needs at first.
//
// Time in which its threads were ready and had no core does not count. On a busy machine, more
// queries would otherwise be admitted beside ones that have barely begun.
#pragma once

#include <algorithm>
#include <optional>

#include "base/clock.h"

namespace lacuna::host {

// As the kernel counts them, summed over a process's threads.
struct CoreTimes {
  Duration ran{};
  Duration waited{};
};

// Not thread-safe.
class Settling {
 public:
  static constexpr Duration kTime = std::chrono::seconds(1);
  // A reading is too dear for a small query, so the first interval is taken on trust.
  static constexpr Duration kLookInterval = std::chrono::milliseconds(250);

  explicit Settling(Deadline began = {}) : next_look_(began + kLookInterval) {}

  bool settled() const { return settled_; }
  bool WantsLook(Deadline now) const { return !settled_ && now >= next_look_; }

  void Look(Deadline now, CoreTimes times) {
    next_look_ = now + kLookInterval;
    if (!first_) first_ = {now, times};
    // A thread that ends takes its counts with it.
    const double ran = std::max(Seconds(times.ran - first_->times.ran), 0.0);
    const double waited = std::max(Seconds(times.waited - first_->times.waited), 0.0);
    const double passed = Seconds(now - first_->at);
    // Several threads may have waited at once.
    const double lost = waited > 0 ? waited * std::min(passed / (ran + waited), 1.0) : 0;
    settled_ = Seconds(kLookInterval) + passed - lost >= Seconds(kTime);
  }

 private:
  struct Reading {
    Deadline at;
    CoreTimes times;
  };

  Deadline next_look_;
  std::optional<Reading> first_;
  bool settled_ = false;
};

}  // namespace lacuna::host
