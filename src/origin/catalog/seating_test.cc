#include "origin/catalog/seating.h"

#include <gtest/gtest.h>

#include "net/rules.h"
#include "origin/catalog/messages.h"

namespace lacuna::origin {
namespace {

TEST(Seating, ARosterWithoutRulesKeepsItsText) {
  const std::string stored = R"({"seats":{"a:1":{"revision":0,"standing":"active"}}})";
  const Result<Roster> roster = net::FromJson<Roster>(stored);
  EXPECT_EQ(net::ToJson(*roster), stored);
  EXPECT_EQ(net::Encode(net::Membership{MembershipOf(*roster).members}),
            R"({"lone":false,"members":[{"address":"a:1","retiring":false}],"revision":0})");
}

TEST(Seating, ASwitchedRosterLacksTheKeyThatEarlierReleasesNeed) {
  const Result<Roster> roster =
      WithNewSeat({.rules = net::kOldestRules}, "a:1", {"east", "1", 100});
  EXPECT_FALSE(nlohmann::json(*roster).contains("seats"));
  EXPECT_EQ(*net::FromJson<Roster>(net::ToJson(*roster)), *roster);
  EXPECT_EQ(MembershipOf(*roster).members[0].labels.site, "east");
  EXPECT_FALSE(net::FromJson<Roster>(net::ToJson(Roster{.rules = net::kLatestRules + 1})).ok());
}

TEST(Seating, ALaterSwitchIsStoredAndOutlastsTheFirst) {
  Roster roster{.rules = 1};
  const auto later = net::FromJson<Roster>(net::ToJson(Roster{.rules = net::kLatestRules}));
  ASSERT_TRUE(later.ok());
  EXPECT_FALSE(roster.Covers(*later));
  roster.Merge(*later);
  EXPECT_EQ(roster.rules, net::kLatestRules);
}

TEST(Seating, TheSwitchIsNeverTakenBack) {
  Roster switched{.rules = net::kOldestRules};
  const Roster later = {{{"a:1", {.revision = 9}}}};
  EXPECT_FALSE(later.Covers(switched));
  switched.Merge(later);
  EXPECT_EQ(switched.rules, net::kOldestRules);
}

// Whether commits must count their tables' older files once an origin at `site` has joined those.
bool JoinCounts(const std::vector<std::string>& sites, const std::string& site,
                uint64_t rules = net::kLatestRules) {
  Roster roster{.rules = rules};
  for (const std::string& each : sites) {
    roster.seats[std::to_string(roster.seats.size())].labels.site = each;
  }
  return WithNewSeat(roster, "new", {site})->seats.at("new").arrivals() > 0;
}

TEST(Seating, AJoinCountsOnlyIfItRaisesCopiesOrDomains) {
  EXPECT_TRUE(JoinCounts({""}, ""));
  EXPECT_TRUE(JoinCounts({"", ""}, ""));
  EXPECT_TRUE(JoinCounts({"east", "east", "east"}, "west"));
  EXPECT_FALSE(JoinCounts({"", "", ""}, ""));
  EXPECT_FALSE(JoinCounts({"east", "east", "west"}, "west"));
  EXPECT_FALSE(JoinCounts({"east", "east", "west"}, "north"));
}

TEST(Seating, EveryJoinCountsBesideOriginsThatCannotRecordOtherwise) {
  EXPECT_TRUE(JoinCounts({"", "", ""}, "", net::kOldestRules));
}

TEST(Seating, LabelsStayUntilOthersAreGiven) {
  const net::Labels recorded{"east", "1", 1'000'000};
  EXPECT_EQ(Relabel(recorded, {"", "", 1'020'000}), recorded);
  EXPECT_EQ(Relabel(recorded, {"", "2", 2'000'000}), (net::Labels{"east", "2", 2'000'000}));
  EXPECT_EQ(Relabel({}, recorded), recorded);
}

}  // namespace
}  // namespace lacuna::origin
