#include "host/pool/memory_plan.h"

#include <gmock/gmock.h>

#include <vector>

namespace lacuna::host {
namespace {

using Occupants = std::vector<Occupant>;

constexpr uint64_t kMb = 1'000'000;
constexpr uint64_t kFixed = 100 * kMb;
constexpr uint64_t kLimit = 1200 * kMb;  // It leaves the occupants 1000 MB.

TEST(MemoryPlan, TheVictimIsWhoeverLosesLeast) {
  const MemoryPlan plan(kLimit);
  const Occupant answering{600 * kMb, true};
  const Occupant stalled{300 * kMb, true, true};
  const Occupant small{10 * kMb};
  EXPECT_EQ(plan.Victim(kFixed, Occupants{answering, stalled, {100 * kMb}}), std::nullopt);
  EXPECT_EQ(plan.Victim(kFixed, Occupants{answering, stalled, {101 * kMb}, small}), 2U);
  EXPECT_EQ(plan.Victim(kFixed, Occupants{answering, stalled, {101 * kMb, true}, small}), 1U);
  EXPECT_EQ(plan.Victim(kFixed, Occupants{small, {500 * kMb, true}, answering}), 2U);
  EXPECT_EQ(plan.Victim(kFixed, Occupants{{.bytes = 900 * kMb, .alone = true}, {200 * kMb}}), 1U);
  EXPECT_EQ(plan.Victim(kLimit, Occupants{small}), std::nullopt);
  EXPECT_EQ(plan.Victim(kFixed, Occupants(101, small)), 0U);
}

TEST(MemoryPlan, AnAnswerWithinItsAllowanceIsNotCutForSmallQueriesThatCanRunAgain) {
  const MemoryPlan plan(kLimit);
  Occupants occupants = {{950 * kMb, true}, {20 * kMb}, {40 * kMb}};
  EXPECT_GE(plan.Allowance(kFixed, occupants, 0), occupants[0].bytes);
  EXPECT_EQ(plan.Victim(kFixed, occupants), 2U);
  occupants[0].bytes = 1001 * kMb;  // Ending the others would not make room for this.
  EXPECT_EQ(plan.Victim(kFixed, occupants), 0U);
}

TEST(MemoryPlan, OfTwoThatAreRunAgainTheLaterIsKilled) {
  const Occupant report{.bytes = 700 * kMb, .alone = true, .age = std::chrono::seconds(66)};
  const Occupant board{.bytes = 400 * kMb, .alone = true, .age = std::chrono::seconds(1)};
  EXPECT_EQ(MemoryPlan(kLimit).Victim(kFixed, Occupants{report, board}), 1U);
  EXPECT_EQ(MemoryPlan(kLimit).Victim(kFixed, Occupants{board, report}), 0U);
}

TEST(MemoryPlan, AGreedyQueryCannotSqueezeOutAModestOrAnAnsweringOne) {
  const MemoryPlan plan(kLimit);
  EXPECT_EQ(plan.Allowance(kFixed, Occupants{{900 * kMb}, {50 * kMb}}, 0), 950 * kMb);
  EXPECT_EQ(plan.Allowance(kFixed, Occupants{{900 * kMb}, {50 * kMb}}, 1), 500 * kMb);
  EXPECT_EQ(plan.Allowance(kFixed, Occupants{{900 * kMb}, {50 * kMb, true}}, 1), 1000 * kMb);
}

TEST(MemoryPlan, AQueryThatIsRunAgainYieldsToNoLaterOneThatCanBe) {
  using std::chrono::seconds;
  const Occupant again{.bytes = 300 * kMb, .alone = true, .age = seconds(2)};
  const auto beside = [&](const Occupant& other) {
    return MemoryPlan(kLimit).Allowance(kFixed, Occupants{again, other}, 0);
  };
  EXPECT_EQ(beside({.bytes = 400 * kMb, .age = seconds(1)}), 1000 * kMb);
  EXPECT_EQ(beside({.bytes = 400 * kMb, .age = seconds(3)}), 600 * kMb);
  EXPECT_EQ(beside({.bytes = 400 * kMb, .answering = true, .age = seconds(1)}), 600 * kMb);
}

TEST(MemoryPlan, LargeAnswersBeginTogetherOnlyIfTheyCouldDouble) {
  const auto may_begin = [](uint64_t own_mb, const Occupant& other) {
    return MemoryPlan(kLimit).HasRoomToAnswer(kFixed, Occupants{{own_mb * kMb}, other}, 0);
  };
  EXPECT_TRUE(may_begin(250, {250 * kMb, true}));
  EXPECT_FALSE(may_begin(251, {250 * kMb, true}));
  EXPECT_TRUE(may_begin(150, {800 * kMb, true}));
  EXPECT_TRUE(may_begin(800, {150 * kMb, true}));
  EXPECT_TRUE(may_begin(500, {500 * kMb}));
}

TEST(MemoryPlan, AnAnswerThatHasBegunDoesNotWaitForItself) {
  EXPECT_TRUE(MemoryPlan(kLimit).HasRoomToAnswer(kFixed, Occupants{{400 * kMb, true}}, 0));
}

TEST(MemoryPlan, GrantsTogetherFitBesideWhatIsNotYetFree) {
  const MemoryPlan plan(kLimit);
  const Occupants occupants{{300 * kMb}, {50 * kMb}, {50 * kMb}};
  EXPECT_THAT(plan.Grants(kFixed, 0, occupants),
              ::testing::ElementsAre(492 * kMb, 242 * kMb, 242 * kMb));
  EXPECT_THAT(plan.Grants(kFixed, 570 * kMb, occupants),
              ::testing::ElementsAre(302 * kMb, 52 * kMb, 52 * kMb));
}

TEST(MemoryPlan, WhatAWorkerHasJustFreedIsStillItsOwn) {
  const Occupants occupants{{.bytes = 100 * kMb, .recent_bytes = 800 * kMb}, {100 * kMb}};
  EXPECT_THAT(MemoryPlan(kLimit).Grants(kFixed, 0, occupants),
              ::testing::ElementsAre(842 * kMb, 142 * kMb));
}

TEST(MemoryPlan, WithNothingFreeOneGoesOnUnlessMemoryIsComingBack) {
  const MemoryPlan plan(kLimit);
  const Occupants full(2, {.bytes = 499 * kMb, .standing = true});
  EXPECT_THAT(plan.Grants(kFixed, 0, full), ::testing::ElementsAre(499 * kMb, 0));
  EXPECT_THAT(plan.Grants(kFixed, 50 * kMb, full), ::testing::ElementsAre(0, 0));
}

TEST(MemoryPlan, ThreeAlwaysRunAndMoreIfEachHasItsMinimum) {
  const MemoryPlan plan(kLimit);
  EXPECT_TRUE(plan.HasRoomForAnother(kFixed, Occupants(2, {500 * kMb})));
  EXPECT_FALSE(plan.HasRoomForAnother(kFixed, Occupants(3, {300 * kMb})));
  EXPECT_TRUE(plan.HasRoomForAnother(kFixed, Occupants(15)));
  EXPECT_FALSE(plan.HasRoomForAnother(kFixed, Occupants(16)));
  EXPECT_TRUE(plan.HasRoomForAnother(
      kFixed, Occupants(100, {.bytes = 5 * kMb, .age = std::chrono::seconds(1)})));
}

TEST(MemoryPlan, QueriesThatWereCrowdedOutComeBackOneAtATime) {
  using std::chrono::seconds;
  const MemoryPlan plan(kLimit);
  const Occupant crowd{.bytes = 500 * kMb, .age = seconds(900)};
  EXPECT_FALSE(plan.MayRunInCrowd(seconds(59), false, Occupants{crowd}));
  EXPECT_TRUE(plan.MayRunInCrowd(seconds(60), false, Occupants{crowd}));
  EXPECT_FALSE(plan.MayRunInCrowd(seconds(600), false, Occupants{crowd, {.alone = true}}));
  EXPECT_TRUE(
      plan.MayRunInCrowd(seconds(60), false, Occupants{{.alone = true, .age = seconds(60)}}));
}

TEST(MemoryPlan, APatientQueryWaitsForTheLargeOnesBeforeItAndNotForLaterOnes) {
  using std::chrono::seconds;
  const MemoryPlan plan(kLimit);
  const Occupant small{.bytes = 100 * kMb, .age = seconds(900)};
  Occupant large{.bytes = 500 * kMb, .age = seconds(601)};
  EXPECT_FALSE(plan.MayRunInCrowd(seconds(600), true, Occupants{small, large}));
  large.age = seconds(599);
  EXPECT_TRUE(plan.MayRunInCrowd(seconds(600), true, Occupants{small, large}));
  large.alone = true;
  EXPECT_FALSE(plan.MayRunInCrowd(seconds(600), true, Occupants{small, large}));
}

}  // namespace
}  // namespace lacuna::host
