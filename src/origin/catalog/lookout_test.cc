#include "origin/catalog/lookout.h"

#include <gtest/gtest.h>

#include <format>

namespace lacuna::origin {
namespace {

using Names = std::set<std::string>;

TEST(LookoutTest, FewPingsReachEveryMemberInEachRoundAndEveryPairInTime) {
  for (const size_t size : {2, 5, 6, 7, 20, 48}) {
    Names members;
    for (size_t i = 0; i < size; ++i) members.insert(std::format("origin-{}", i));
    std::map<std::string, Lookout> lookouts;
    std::map<std::string, Names> ever;
    for (size_t round = 0; round <= size / 3; ++round) {
      Names pinged;
      for (const std::string& self : members) {
        const Names next = lookouts.try_emplace(self, self).first->second.NextRound(members);
        EXPECT_EQ(next.size(), std::min(size - 1, Lookout::kPingsPerRound));
        pinged.insert(next.begin(), next.end());
        ever[self].insert(next.begin(), next.end());
      }
      EXPECT_EQ(pinged, members);
    }
    for (const auto& [self, reached] : ever) EXPECT_EQ(reached.size(), size - 1) << size;
  }
}

TEST(LookoutTest, OnlyWhoeverFindsATroubleFirstRaisesTheAlarm) {
  const Deadline now = Deadline() + std::chrono::hours(1);
  Lookout first("a");
  Lookout second("b");
  EXPECT_EQ(first.Review({}, now), std::nullopt);
  EXPECT_EQ(first.Review({"c"}, now), Names{"c"});
  EXPECT_EQ(first.Review({"c"}, now), std::nullopt);

  second.HearAlarm({"c"}, now);
  EXPECT_EQ(second.Review({}, now), Names());
  second.HearAlarm({"c"}, now);
  EXPECT_EQ(second.Review({"c"}, now), std::nullopt);

  const Deadline later = now + std::chrono::minutes(1);
  EXPECT_EQ(second.Review({}, later), std::nullopt);
  EXPECT_EQ(second.Review({"c"}, later), Names{"c"});
}

}  // namespace
}  // namespace lacuna::origin
