#include "host/follow/pace.h"

#include <gtest/gtest.h>

namespace lacuna::host::follow {
namespace {

using namespace std::chrono_literals;

int RoundsInAnHour(Duration between_commits, bool live) {
  Pace pace;
  int rounds = 0;
  for (Deadline now(1s); now < Deadline(1h); now += between_commits) {
    if (now < pace.next_round()) continue;
    pace.NoteRound(now, live);
    ++rounds;
  }
  return rounds;
}

TEST(Pace, OnlyABusyTableHasVersionsSkipped) {
  EXPECT_EQ(RoundsInAnHour(5s, false), 1h / 5s);
  EXPECT_EQ(RoundsInAnHour(5s, true), 1h / 5s);
  EXPECT_EQ(RoundsInAnHour(10ms, true), 1h / Pace::kRest);
  EXPECT_EQ(RoundsInAnHour(10ms, false), (1h / Pace::kRest) + Pace::kRoundsSavedMax - 1);
}

}  // namespace
}  // namespace lacuna::host::follow
