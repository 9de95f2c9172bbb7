#include "net/placement.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <format>
#include <set>

namespace lacuna::net {
namespace {

constexpr int kBlobs = 20'000;

std::vector<Member> Origins(int count) {
  std::vector<Member> members;
  members.reserve(count);
  for (int i = 0; i < count; ++i) members.push_back({std::format("10.0.0.{}:7700", i)});
  return members;
}

std::set<std::string> Owners(const Placement& placement, int blob) {
  const std::vector<size_t> ranking = placement.Rank(Sha256(std::to_string(blob)));
  std::set<std::string> owners;
  for (size_t i = 0; i < placement.copies(); ++i) {
    owners.insert(placement.members()[ranking[i]].address);
  }
  return owners;
}

TEST(Placement, SpreadsCopiesEvenly) {
  const Placement placement(Origins(20));
  std::multiset<std::string> copies;
  for (int blob = 0; blob < kBlobs; ++blob) copies.merge(Owners(placement, blob));
  for (const Member& member : placement.members()) {
    EXPECT_NEAR(copies.count(member.address), kBlobs * 3.0 / 20, kBlobs * 3.0 / 20 * 0.06);
  }
}

TEST(Placement, ANewOriginMovesOnlyTheCopiesThatItGains) {
  const Placement before(Origins(20));
  const Placement after(Origins(21));
  for (int blob = 0; blob < kBlobs; ++blob) {
    std::set<std::string> owners = Owners(after, blob);
    owners.erase("10.0.0.20:7700");
    ASSERT_TRUE(std::ranges::includes(Owners(before, blob), owners));
  }
}

TEST(Placement, DoesNotDependOnTheOrderOfMembers) {
  std::vector<Member> reversed = Origins(7);
  std::ranges::reverse(reversed);
  for (int blob = 0; blob < 100; ++blob) {
    EXPECT_EQ(Owners(Placement(Origins(7)), blob), Owners(Placement(reversed), blob));
  }
}

TEST(Placement, ARetiringOriginIsReadLastAndOwnsNothing) {
  std::vector<Member> members = Origins(3);
  members[1].retiring = true;
  const Placement placement(members);
  EXPECT_EQ(placement.copies(), 2);
  for (int blob = 0; blob < 100; ++blob) {
    EXPECT_EQ(placement.Rank(Sha256(std::to_string(blob))).back(), 1);
  }
}

}  // namespace
}  // namespace lacuna::net
