#include "host/pool/settling.h"

#include <gtest/gtest.h>

namespace lacuna::host {
namespace {

using namespace std::chrono_literals;

// For a query whose threads together run and wait for so long in each interval.
Duration TimeToSettle(Duration ran, Duration waited) {
  const Deadline began = Clock::now();
  Settling settling(began);
  CoreTimes times{5s, 7s};  // of its worker's earlier queries
  Deadline now = began;
  while (!settling.settled()) {
    EXPECT_FALSE(settling.WantsLook(now));
    now += Settling::kLookInterval;
    times = {times.ran + ran, times.waited + waited};
    EXPECT_TRUE(settling.WantsLook(now));
    settling.Look(now, times);
  }
  return now - began;
}

TEST(Settling, AQueryThatHasItsCoresOrWantsNoneTakesASecond) {
  EXPECT_EQ(TimeToSettle(250ms, 0ms), 1s);
  EXPECT_EQ(TimeToSettle(8s, 0ms), 1s);
  EXPECT_EQ(TimeToSettle(0ms, 0ms), 1s);
  EXPECT_LE(TimeToSettle(10us, 5ms), 1250ms);
}

TEST(Settling, TimeWithoutACoreDoesNotCount) {
  for (const int threads : {1, 8}) {
    const Duration time = TimeToSettle(threads * 25ms, threads * 225ms);
    EXPECT_GE(time, 7750ms);
    EXPECT_LE(time, 8s);
  }
}

}  // namespace
}  // namespace lacuna::host
