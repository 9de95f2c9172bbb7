#include "base/deference.h"

#include <gtest/gtest.h>

namespace lacuna {
namespace {

using namespace std::chrono_literals;

constexpr Deadline kStart = Deadline() + 1h;
constexpr Starvation::Look kStarved{.span = 50ms, .ran = 20ms, .waited = 150ms};

TEST(StarvationTest, BulkWorkThatWaitsOnlyForItselfGoesOnDeferring) {
  Starvation starvation(4);
  for (Deadline now = kStart; now < kStart + 1s; now += 50ms) {
    starvation.Note({.span = 50ms, .ran = 160ms, .waited = 300ms}, now);
    EXPECT_TRUE(starvation.MayDefer(now));
  }
}

TEST(StarvationTest, SoDoesWorkThatWaitsForItsLink) {
  Starvation starvation(4);
  for (Deadline now = kStart; now < kStart + 1s; now += 50ms) {
    starvation.Note({.span = 50ms, .ran = 20ms, .waited = 2ms}, now);
    EXPECT_TRUE(starvation.MayDefer(now));
  }
}

TEST(StarvationTest, ItTakesTwoLooksInARow) {
  Starvation starvation(4);
  starvation.Note(kStarved, kStart);
  starvation.Note({.span = 50ms, .ran = 160ms}, kStart + 50ms);
  starvation.Note(kStarved, kStart + 100ms);
  EXPECT_TRUE(starvation.MayDefer(kStart + 100ms));
  starvation.Note(kStarved, kStart + 150ms);
  EXPECT_FALSE(starvation.MayDefer(kStart + 150ms));
  EXPECT_TRUE(starvation.MayDefer(kStart + 1s));
}

TEST(StarvationTest, OnABusyMachineBulkWorkNearlyAlwaysHasItsPriority) {
  Starvation starvation(4);
  Duration starved{};
  bool deferring = true;
  for (Deadline now = kStart; now < kStart + 60s; now += 50ms) {
    if (deferring) {
      starved += 50ms;
      starvation.Note(kStarved, now);
    }
    deferring = starvation.MayDefer(now);
  }
  EXPECT_LT(starved, 1200ms);
}

}  // namespace
}  // namespace lacuna
