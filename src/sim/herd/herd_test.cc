// Simulated time is exact, so these can assert waits.
#include <gtest/gtest.h>

#include "sim/herd/scenario.h"

namespace lacuna::sim::herd {
namespace {

// The origins alone would need ten floors.
Scenario Small(uint32_t seed) {
  return {.seed = seed,
          .hosts = 60,
          .origins = 3,
          .origin_mbit_s = 2000,
          .delay_ms = 2,
          .files = 5,
          .row_groups = 50,
          .footer_bytes = 100'000};
}

class SimulatedHerd : public testing::TestWithParam<uint32_t> {
 protected:
  static void ExpectNoSlowerThanWithPeersOff(Scenario scenario) {
    const Outcome with = Simulate(scenario);
    scenario.peers = false;
    const Outcome without = Simulate(scenario);
    const double slack = 0.05 / scenario.floor_s();
    EXPECT_LE(with.p50, (1.1 * without.p50) + slack);
    EXPECT_LE(with.p99, (1.1 * without.p99) + slack);
  }

  Scenario scenario_ = Small(GetParam());
};

TEST_P(SimulatedHerd, ASeedReplaysARunOnAnyNumberOfThreads) {
  scenario_.hosts = 24;
  scenario_.killed = 0.1;
  const Outcome first = Simulate(scenario_);
  scenario_.threads = 2;
  EXPECT_TRUE(Simulate(scenario_) == first);
  ++scenario_.seed;
  EXPECT_FALSE(Simulate(scenario_) == first);
}

TEST_P(SimulatedHerd, EndsNearTheFloorWithFewSecondCopies) {
  const Outcome outcome = Simulate(scenario_);
  EXPECT_LT(outcome.max, 1.4);
  EXPECT_LT(outcome.received_over_needed, 1.05);
}

TEST_P(SimulatedHerd, GetsPastFaultsOfEveryKindAtOnce) {
  scenario_.paused = scenario_.killed = scenario_.slow = scenario_.capped = 0.05;
  scenario_.evicting = 0.5;
  scenario_.spread_floors = 1;
  scenario_.origins_lost = 1;
  EXPECT_LT(Simulate(scenario_).max, 2);
}

TEST_P(SimulatedHerd, HostsThatHaveEvictedSlowNobody) {
  scenario_.hosts = 20;
  scenario_.spread_floors = 20;
  scenario_.evicting = 1;
  ExpectNoSlowerThanWithPeersOff(scenario_);
}

TEST_P(SimulatedHerd, HostsThatHardlyUploadSlowNobody) {
  scenario_.origin_mbit_s = 10'000;
  scenario_.capped = 1;
  ExpectNoSlowerThanWithPeersOff(scenario_);
}

TEST_P(SimulatedHerd, PausedHostsSlowNobodyWhereTheOriginsHaveRoom) {
  scenario_.hosts = 16;
  scenario_.origin_mbit_s = 10'000;
  scenario_.paused = 0.3;
  ExpectNoSlowerThanWithPeersOff(scenario_);
}

class FarSite : public SimulatedHerd {
 protected:
  FarSite() {
    scenario_.hosts = 32;
    scenario_.far_hosts = 24;
    scenario_.origin_mbit_s = 10'000;
    scenario_.row_groups = 150;
  }
};

TEST_P(FarSite, EachPieceCrossesAboutOnceAndTheNearHostsLoseNothing) {
  for (const bool labelled : {false, true}) {
    scenario_.labelled = labelled;
    const Outcome outcome = Simulate(scenario_);
    EXPECT_LT(outcome.copies_crossing, 1.15);
    EXPECT_LT(outcome.far_p99, 1.65);
    EXPECT_LT(outcome.max, 1.12);
  }
}

TEST_P(FarSite, OthersTakeOverFromHostsThatDieOrPause) {
  scenario_.paused = scenario_.killed = 0.15;
  EXPECT_LT(Simulate(scenario_).far_p99, 2.2);
}

TEST_P(FarSite, ALoneHostOrAWideUplinkIsNoSlowerThanWithPeersOff) {
  for (const uint32_t far_hosts : {1, 24}) {
    scenario_.far_hosts = far_hosts;
    scenario_.uplink_mbit_s = 1000.0 * far_hosts;
    scenario_.peers = true;
    const double with = Simulate(scenario_).far_p99;
    scenario_.peers = false;
    EXPECT_LE(with, 1.05 * Simulate(scenario_).far_p99) << far_hosts;
  }
}

// Three connections would need three floors.
TEST_P(FarSite, ALoneHostFillsItsLinkThoughOneConnectionCannot) {
  scenario_.hosts = scenario_.far_hosts = 1;
  scenario_.far_ms = 160;
  EXPECT_LT(Simulate(scenario_).far_p99, 1.7);
}

TEST_P(FarSite, HostsThatShareFewColumnsAreAboutAsQuickAsWithPeersOff) {
  scenario_.hosts = scenario_.far_hosts = 3;
  scenario_.far_ms = 160;
  scenario_.uplink_mbit_s = 3000;
  scenario_.row_groups = 35;
  scenario_.columns = 120;
  const double with = Simulate(scenario_).far_p99;
  scenario_.peers = false;
  EXPECT_LT(with, 1.25 * Simulate(scenario_).far_p99);
}

// The head check brings all of the metadata, so they have not met when they begin on the chunks.
TEST_P(FarSite, HostsThatBeginBeforeTheyHaveMetReadLittleTwice) {
  scenario_.hosts = scenario_.far_hosts = 48;
  scenario_.origins = 20;
  scenario_.footer_bytes = 20'000;
  EXPECT_LT(Simulate(scenario_).copies_crossing, 1.25);
}

// More hosts than one keeper takes, so that notes pass through relays.
Scenario LargeSite(Workload workload) {
  return {.workload = workload,
          .queries = 2,
          .hosts = 120,
          .origins = 3,
          .delay_ms = 2,
          .far_hosts = 120,
          .files = 12,
          .row_groups = 24,
          .columns = 16,
          .chunk_bytes = 250'000,
          .footer_bytes = 4000};
}

TEST(SimulatedSite, HistoryCrossesOnceThoughItIsAskedForAtDifferentTimes) {
  Scenario scenario = LargeSite(Workload::kHistory);
  scenario.spread_floors = 20;
  EXPECT_LT(Simulate(scenario).copies_crossing, 1.1);
}

TEST(SimulatedSite, AWaveThatSweepsInSmallStepsSharesThemThoughHalfOfItVanishes) {
  Scenario scenario = LargeSite(Workload::kSweep);
  scenario.labelled = true;
  EXPECT_LT(Simulate(scenario).copies_crossing, 1.15);
  scenario.killed = scenario.paused = 0.3;
  scenario.fault_floors = 3;
  const Outcome outcome = Simulate(scenario);
  EXPECT_LT(outcome.copies_crossing, 1.7);
  EXPECT_LT(outcome.far_mean_s, 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FarSite, testing::Values(1, 2));
INSTANTIATE_TEST_SUITE_P(Seeds, SimulatedHerd, testing::Values(1, 2));

}  // namespace
}  // namespace lacuna::sim::herd
