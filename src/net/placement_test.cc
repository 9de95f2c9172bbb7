#include "net/placement.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <format>
#include <map>
#include <numeric>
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

// Site i has as many origins as sizes[i].
std::vector<Member> AtSites(const std::vector<int>& sizes) {
  std::vector<Member> members = Origins(std::accumulate(sizes.begin(), sizes.end(), 0));
  auto member = members.begin();
  for (size_t site = 0; site < sizes.size(); ++site) {
    for (int i = 0; i < sizes[site]; ++i) (member++)->labels.site = std::to_string(site);
  }
  return members;
}

size_t SitesOf(const Placement& placement, std::span<const size_t> members) {
  std::set<std::string> sites;
  for (const size_t member : members) sites.insert(placement.members()[member].labels.site);
  return sites.size();
}

// The fullest disk's copies for each byte, over the mean.
double Fullest(const Placement& placement) {
  constexpr int kFiles = 100'000;
  std::map<std::string, double> copies;
  for (int blob = 0; blob < kFiles; ++blob) {
    for (const std::string& owner : Owners(placement, blob)) ++copies[owner];
  }
  double total = 0;
  double fullest = 0;
  for (const Member& member : placement.members()) {
    const auto size = static_cast<double>(std::max<uint64_t>(member.labels.capacity_bytes, 1));
    total += size;
    fullest = std::max(fullest, copies[member.address] / size);
  }
  return fullest / (kFiles * 3 / total);
}

TEST(Placement, EqualDisksAndOneLabelRankAsTheHashOfTheAddressDoes) {
  std::vector<Member> members = AtSites({20});
  for (Member& member : members) member.labels.capacity_bytes = 7'200'000'000'000;
  const Placement placement(members);
  EXPECT_EQ(placement.copies(BlobKind::kPage), 3);
  for (int blob = 0; blob < 1'000; ++blob) {
    const Digest digest = Sha256(std::to_string(blob));
    ASSERT_TRUE(std::ranges::is_sorted(placement.Rank(digest), std::greater(), [&](size_t member) {
      return FastHash(digest.view(), FastHash(members[member].address));
    }));
  }
}

TEST(Placement, FilesSurviveAnySiteAndPagesAreAtEverySite) {
  for (const auto& sizes : std::vector<std::vector<int>>{
           {1, 1}, {2, 1}, {19, 1}, {2, 2}, {10, 10, 1}, {18, 1, 1}, {9, 2, 2, 2, 2, 1, 1}}) {
    const Placement placement(AtSites(sizes));
    for (int blob = 0; blob < 1'000; ++blob) {
      const std::vector<size_t> ranking = placement.Rank(Sha256(std::to_string(blob)));
      const std::span all(ranking);
      ASSERT_EQ(std::set(ranking.begin(), ranking.end()).size(), placement.members().size());
      ASSERT_GE(SitesOf(placement, all.first(placement.copies())), 2);
      ASSERT_EQ(SitesOf(placement, all.first(placement.copies(BlobKind::kPage))), sizes.size());
    }
  }
}

TEST(Placement, ThreeSitesOfNearlyOneSizeEachHaveEveryFile) {
  const Placement placement(AtSites({7, 7, 6}));
  for (int blob = 0; blob < 1'000; ++blob) {
    const std::vector<size_t> ranking = placement.Rank(Sha256(std::to_string(blob)));
    ASSERT_EQ(SitesOf(placement, std::span(ranking).first(3)), 3);
  }
}

TEST(Placement, AStandInKeepsTheOtherOwnersAndTheSpread) {
  const Placement placement(AtSites({4, 4, 4}));
  for (int blob = 0; blob < 1'000; ++blob) {
    const Digest digest = Sha256(std::to_string(blob));
    const std::vector<size_t> owners = placement.Rank(digest);
    const auto without_one = placement.Rank(digest, [&](size_t m) { return m != owners[0]; });
    ASSERT_EQ(SitesOf(placement, std::span(without_one).first(3)), 3);
    ASSERT_EQ(
        std::set({without_one[0], without_one[1], without_one[2], owners[1], owners[2]}).size(), 3);
    ASSERT_EQ(without_one.back(), owners[0]);
    const auto without_site = placement.Rank(digest, [](size_t m) { return m >= 4; });
    ASSERT_TRUE(placement.Suffice(std::span(without_site).first(3)));
  }
}

TEST(Placement, DisksOfDifferentSizesFillEvenly) {
  for (const auto& sizes :
       std::vector<std::vector<int>>{{12}, {6, 6}, {9, 6}, {6, 6, 6}, {9, 9, 3}, {3, 3, 3, 6, 3}}) {
    std::vector<Member> members = AtSites(sizes);
    for (size_t i = 0; i < members.size(); ++i) members[i].labels.capacity_bytes = 1U << (i % 3);
    EXPECT_LT(Fullest(Placement(members)), 1.04) << testing::PrintToString(sizes);
  }
}

TEST(Placement, CopiesSufficeOnlyIfTheyAreThreeAndInTwoDomains) {
  std::vector<Member> members = AtSites({4, 3});
  members[6].retiring = true;
  const Placement placement(members);
  using Members = std::vector<size_t>;
  EXPECT_TRUE(placement.Suffice(Members{0, 1, 4}));
  EXPECT_FALSE(placement.Suffice(Members{0, 4}));
  EXPECT_FALSE(placement.Suffice(Members{0, 1, 2, 3}));
  EXPECT_FALSE(placement.Suffice(Members{0, 1, 2, 6}));
  EXPECT_EQ(placement.Complete(Members{0, 1, 2}, Members{3, 6, 5, 4}), Members{5});
  EXPECT_EQ(placement.Complete(Members{0}, Members{0, 1, 2, 4}), (Members{4, 1}));
  EXPECT_EQ(placement.Complete(Members{0}, Members{1, 2, 3}), (Members{1, 2}));
}

}  // namespace
}  // namespace lacuna::net
