#include "net/domains.h"

#include <gtest/gtest.h>

namespace lacuna::net {
namespace {

// The members are named "0", "1" and so on.
std::vector<Member> With(const std::vector<Labels>& labels) {
  std::vector<Member> members;
  members.reserve(labels.size());
  for (const Labels& each : labels)
    members.push_back({std::to_string(members.size()), false, each});
  return members;
}

TEST(Domains, AreTheSitesIfThereAreSeveral) {
  const Domains domains(With({{"east", "1"}, {"east", "2"}, {"west", "1"}}));
  EXPECT_EQ(domains.count(), 2);
  EXPECT_EQ(domains.Name(domains.Of("2").value_or(0)), "site west");
  EXPECT_FALSE(domains.SurvivesAnyOne({"0", "1", "stranger"}));
  EXPECT_TRUE(domains.SurvivesAnyOne({"0", "2"}));
  EXPECT_TRUE(domains.CanPlace({"north"}));
  EXPECT_FALSE(domains.CanPlace({"", "1"}));
}

TEST(Domains, AreTheRacksAtOneSiteOrWhileSitesAreBeingNamed) {
  EXPECT_EQ(Domains(With({{"east", "1"}, {"east", "2"}})).noun(), "rack");
  EXPECT_EQ(Domains(With({{"east", "1"}, {"west", "2"}, {"", "2"}})).noun(), "rack");
}

TEST(Domains, OneLabelOrAHalfLabelledTierCountsAsNone) {
  for (const auto& members :
       {With({{"east", "1"}, {"east", "1"}}), With({{"east"}, {"west"}, {}})}) {
    const Domains domains(members);
    EXPECT_EQ(domains.count(), 0);
    EXPECT_TRUE(domains.SurvivesAnyOne({"0"}));
    EXPECT_FALSE(domains.SurvivesAnyOne({}));
  }
}

TEST(Domains, ARetiringMemberNeitherMakesNorUnmakesOne) {
  std::vector<Member> members = With({{"east"}, {"west"}, {}, {"north"}});
  members[2].retiring = members[3].retiring = true;
  EXPECT_EQ(Domains(members).count(), 2);
}

TEST(Domains, LabelsArePlainWords) {
  EXPECT_TRUE(CheckLabels({"eu-west.1", "R_07"}).ok());
  EXPECT_FALSE(CheckLabels({"east "}).ok());
  EXPECT_FALSE(CheckLabels({"", "a/b"}).ok());
}

}  // namespace
}  // namespace lacuna::net
