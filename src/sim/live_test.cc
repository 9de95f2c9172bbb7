#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/result_testing.h"
#include "sim/live_workload_testing.h"

namespace lacuna::sim {
namespace {

TEST(PowerCutTest, MergesAndExpiryLoseNoRowOfALiveTable) {
  spdlog::set_level(spdlog::level::off);
  Tally all;
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    const Result<Tally> tally = RunTrial(*MakeLiveWorkload(), seed);
    ASSERT_OK(tally);
    all += *tally;
  }
  EXPECT_GT(all.cuts_by_step["merge"], 0U);
}

}  // namespace
}  // namespace lacuna::sim
