// Decides when long queries stand still, so that a new one has the cores to itself.
//
// It is for the times when base/deference.h does not apply: the host lacks the right to use idle
// priority, or other programs keep the machine busy.
#pragma once

#include <algorithm>
#include <utility>

#include "base/clock.h"

namespace lacuna::host {

// Not thread-safe.
class RightOfWay {
 public:
  // A query counts as small for this long.
  static constexpr Duration kYouth = std::chrono::milliseconds(50);
  // A query gives way once it is this old.
  static constexpr Duration kOldAge = std::chrono::milliseconds(250);

  // Whether long queries stand still until the next call, given when the youngest query began.
  // However many small ones come, the long ones run for half of the time.
  bool StandStill(Deadline youngest_began, Deadline now) {
    const Duration passed = now - std::exchange(settled_at_, now);
    credit_ = std::min(standing_ ? credit_ - passed : credit_ + passed, 2 * kYouth);
    standing_ = now < youngest_began + kYouth && credit_ > (standing_ ? Duration() : kYouth / 2);
    return standing_;
  }

 private:
  Deadline settled_at_;
  Duration credit_{};
  bool standing_ = false;
};

}  // namespace lacuna::host
