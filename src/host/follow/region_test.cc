#include "host/follow/region.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace lacuna::host::follow {
namespace {

format::Bounds Between(int low, int high) { return {format::Int128{low}, format::Int128{high}}; }

// Row groups that start at `cuts`, of which those that span a wanted value are read.
std::vector<Region::Sample> Read(const std::vector<int>& cuts, const std::vector<int>& wanted) {
  std::vector<Region::Sample> samples;
  for (size_t i = 0; i + 1 < cuts.size(); ++i) {
    const auto spanned = [&](int value) { return cuts[i] <= value && value <= cuts[i + 1]; };
    samples.push_back({Between(cuts[i], cuts[i + 1]), std::ranges::any_of(wanted, spanned)});
  }
  return samples;
}

TEST(RegionTest, ClosesInOnTheWantedValue) {
  Region region;
  region.Learn(Read({0, 30, 60, 100}, {50}));
  EXPECT_TRUE(region.MayOverlap(Between(31, 35)));
  EXPECT_FALSE(region.MayOverlap(Between(0, 30)));
  region.Learn(Read({0, 45, 80, 100}, {50}));
  EXPECT_FALSE(region.MayOverlap(Between(31, 45)));
  EXPECT_FALSE(region.MayOverlap(Between(60, 79)));
  EXPECT_TRUE(region.MayOverlap(Between(50, 50)));
}

TEST(RegionTest, FollowsAChangeOfValues) {
  Region region;
  region.Learn(Read({0, 30, 60, 100}, {10, 50}));
  region.Learn(Read({0, 30, 60, 100}, {50, 90}));
  EXPECT_FALSE(region.MayOverlap(Between(5, 15)));
  EXPECT_TRUE(region.MayOverlap(Between(50, 50)));
  EXPECT_TRUE(region.MayOverlap(Between(90, 90)));
}

TEST(RegionTest, UnknownBoundsOverlapAndNullsDoNot) {
  Region region;
  EXPECT_FALSE(region.MayOverlap({}));
  region.Add(Between(1, 2));
  EXPECT_TRUE(region.MayOverlap({}));
  EXPECT_FALSE(region.MayOverlap(format::Bounds::AllNull()));
  region.Add({});
  EXPECT_TRUE(region.MayOverlap(Between(7, 8)));
}

}  // namespace
}  // namespace lacuna::host::follow
