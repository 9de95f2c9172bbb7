#include "origin/upkeep/protection.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <format>

#include "origin/catalog/voters.h"

namespace lacuna::origin {
namespace {

using testing::HasSubstr;

// A letter is the site of an origin or of a member of etcd, and a dash is none. Origin i is "oI:1".
Exposure Tier(std::string_view origins, std::string_view etcd) {
  const auto labels = [](char site) {
    return net::Labels{site == '-' ? "" : std::string(1, site)};
  };
  Exposure tier;
  for (size_t i = 0; i < origins.size(); ++i) {
    tier.roster.seats[std::format("o{}:1", i)].labels = labels(origins[i]);
  }
  tier.roster = WithVotesSettled(tier.roster);
  for (size_t i = 0; i < etcd.size(); ++i) {
    tier.catalog.push_back({.address = std::format("e{}:1", i), .labels = labels(etcd[i])});
  }
  return tier;
}

std::string LineOf(const Exposure& tier) { return ProtectionOf(tier).line; }

TEST(Protection, OfTiersInWhichAllIsWell) {
  EXPECT_EQ(LineOf(Tier("-", "")), "Would not survive the loss of an origin.");
  EXPECT_EQ(LineOf(Tier("aaaa", "aaa")),
            "Would survive the loss of any two origins or 1 etcd member.");
  EXPECT_EQ(LineOf(Tier("aabbcc", "abc")),
            "Would survive the loss of any one site, any two origins or 1 etcd member.");
  EXPECT_FALSE(IsReduced(Tier("aabbcc", "abc")));
  EXPECT_THAT(LineOf(Tier("abc-", "abc")), HasSubstr("No site counts yet"));
  EXPECT_THAT(LineOf(Tier("abc", "abc")), HasSubstr("commits would wait"));
}

TEST(Protection, NamesTheVotersThatCommitsWaitFor) {
  Exposure tier = Tier("------------", "---");
  const Quorum quorum(tier.roster);
  for (const std::string& voter : quorum.voters()) {
    if (tier.down.size() < 5) tier.down.insert(voter);
  }
  EXPECT_THAT(LineOf(tier), HasSubstr("Commits need most of the 9 voters"));
}

TEST(Protection, CountsEtcdsMembers) {
  EXPECT_THAT(LineOf(Tier("aabbcc", "aab")), HasSubstr("Without site a, etcd would stop."));
  EXPECT_THAT(LineOf(Tier("aabbcc", "ddd")), HasSubstr("Without site d, etcd would stop."));
  Exposure tier = Tier("aabbcc", "ab-");
  EXPECT_THAT(LineOf(tier), HasSubstr("etcd is not counted"));
  tier.catalog[2].address = "o5:2379";
  EXPECT_TRUE(ProtectionOf(tier).goes_on);
  tier.catalog[0].state = "down";
  EXPECT_THAT(LineOf(tier), HasSubstr("Without site b or site c, etcd would stop."));
  EXPECT_TRUE(IsReduced(tier));
}

TEST(Protection, CommitsNeedRoomInTwoSites) {
  Exposure tier = Tier("aaabbbccc", "abc");
  tier.full = {"o6:1", "o7:1"};
  EXPECT_FALSE(IsReduced(tier));
  tier.full.insert("o8:1");
  EXPECT_THAT(LineOf(tier), HasSubstr("Without site a or site b, commits would wait"));
  EXPECT_TRUE(IsReduced(tier));
}

TEST(Protection, TwoSitesNeedAThirdVoter) {
  EXPECT_THAT(LineOf(Tier("aaabbb", "aab")), HasSubstr("Two sites need a third voter"));
  const std::string line = LineOf(Tier("aaabbb", "abc"));
  EXPECT_THAT(line, testing::Not(HasSubstr("third voter")));
  EXPECT_THAT(line, HasSubstr("Without site a or site b, commits would wait"));
}

TEST(Protection, FallsWithTheCopiesThatAreLeft) {
  Exposure tier = Tier("aaabbbccc", "abc");
  tier.down = {"o0:1"};
  tier.fewest_copies = 2;
  EXPECT_THAT(LineOf(tier), HasSubstr("any one site, any one origin or"));
  EXPECT_TRUE(IsReduced(tier));
  tier.fewest_copies = 3;
  EXPECT_FALSE(IsReduced(tier));
  tier.exposed_blobs = 7;
  EXPECT_THAT(LineOf(tier), HasSubstr("but not of a site. At least 7 blobs"));
  EXPECT_TRUE(IsReduced(tier));
}

TEST(Protection, AnOriginThatHasYetToCountItsCopiesDoesNotCount) {
  Exposure tier = Tier("aabbcc", "abc");
  tier.in_doubt = 2;
  EXPECT_THAT(LineOf(tier), HasSubstr("but not of a site or an origin"));
}

}  // namespace
}  // namespace lacuna::origin
