// The herd at 10 Gbit/s, where all is over in a second.
#include <gtest/gtest.h>

#include "sim/herd/scenario.h"

namespace lacuna::sim::herd {
namespace {

class FastHerd : public testing::TestWithParam<uint32_t> {
 protected:
  // The origins can send one and a half copies in a floor, and the scan barely outruns the link.
  Scenario scenario_{.seed = GetParam(),
                     .hosts = 6,
                     .origins = 3,
                     .host_mbit_s = 10'000,
                     .origin_mbit_s = 5000,
                     .delay_ms = 0.1,
                     .queue_ms = 3,
                     .host_cores = 16,
                     .scan_mb_s = 1400};
};

TEST_P(FastHerd, FillsItsLinksAndKeepsTheScanFed) { EXPECT_LT(Simulate(scenario_).max, 1.25); }

TEST_P(FastHerd, GetsPastALostOriginAndAPausedHost) {
  scenario_.paused = 0.17;
  scenario_.origins_lost = 1;
  EXPECT_LT(Simulate(scenario_).max, 1.5);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FastHerd, testing::Values(1, 2));

}  // namespace
}  // namespace lacuna::sim::herd
