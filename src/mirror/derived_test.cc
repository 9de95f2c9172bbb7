#include "mirror/fixture_testing.h"

namespace lacuna::mirror {
namespace {

using DerivedTest = MirrorFixture;

TEST_F(DerivedTest, ItCountsAgainstTheBudgetAcrossARestart) {
  SetBudget(32 * kFileBytes);
  EXPECT_EQ(mirror_->RoomForDerived(), kFileBytes);
  const uint64_t used = mirror_->usage().used_bytes;
  ASSERT_OK(mirror_->derived().Write(std::string(kFileBytes, 'x'), 0));
  EXPECT_EQ(mirror_->usage().used_bytes, used + kFileBytes);
  Restart();
  EXPECT_EQ(mirror_->usage().used_bytes, used + kFileBytes);
  EXPECT_EQ(mirror_->derived().Read(kFileBytes).size(), kFileBytes);
}

TEST_F(DerivedTest, ItGetsOnlyFreeRoomAndGivesWayToAFillThatNeedsIt) {
  constexpr uint64_t kFreeBytes = 20'000;
  SetBudget(8 * kFileBytes);
  const uint64_t free_bytes = (8 * kFileBytes) - mirror_->usage().used_bytes;
  {
    const auto most = mirror_->Reserve(free_bytes - kFreeBytes).value();
    EXPECT_EQ(mirror_->RoomForDerived(), kFreeBytes);
    ASSERT_OK(mirror_->derived().Write(std::string(kFreeBytes, 'x'), 0));
    EXPECT_EQ(mirror_->RoomForDerived(), kFreeBytes);
  }
  ASSERT_OK(mirror_->Reserve(free_bytes - 1000));
  EXPECT_EQ(mirror_->derived().Read(kFreeBytes), "");
}

TEST_F(DerivedTest, WhatWasComputedBeforeAnEvictionIsNotWrittenAfterIt) {
  const uint64_t before = mirror_->derived().epoch();
  ASSERT_OK(mirror_->derived().Write("old", before));
  ASSERT_OK(mirror_->Evict({.dead_only = true}));
  EXPECT_EQ(mirror_->derived().Read(10), "old");
  ASSERT_OK(mirror_->Evict({.table = kTable}));
  ASSERT_OK(mirror_->derived().Write("old", before));
  EXPECT_EQ(mirror_->derived().Read(10), "");
  ASSERT_OK(mirror_->derived().Write("new", mirror_->derived().epoch()));
  EXPECT_EQ(mirror_->derived().Read(10), "new");
}

}  // namespace
}  // namespace lacuna::mirror
