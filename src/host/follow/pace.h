// How often a host that nobody is asking follows a table to its newest version. A round costs about
// a dozen requests, however many versions it skips. See journal/following-live-tables.md.
#pragma once

#include <algorithm>

#include "base/clock.h"

namespace lacuna::host::follow {

// Not thread-safe.
class Pace {
 public:
  static constexpr Duration kRest = std::chrono::seconds(4);
  // So a table that is published now and then is followed at once, even if a job commits many
  // times.
  static constexpr int kRoundsSavedMax = 32;

  Deadline next_round() const { return rested_at_ - ((kRoundsSavedMax - 1) * kRest); }
  // A live table will change again at once, so it saves no rounds up.
  void NoteRound(Deadline now, bool live) {
    rested_at_ = live ? now + (kRoundsSavedMax * kRest) : std::max(rested_at_, now) + kRest;
  }

 private:
  Deadline rested_at_;  // when it will have saved up all that it can
};

}  // namespace lacuna::host::follow
