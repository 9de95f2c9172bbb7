#include "origin/catalog/wellness.h"

#include <gtest/gtest.h>

namespace lacuna::origin {
namespace {

using namespace std::chrono_literals;
using Names = std::set<std::string>;

class WellnessTest : public testing::Test {
 protected:
  void Ask() {
    now_ += 1s;
    for (const char* origin : {"a", "b", "c", "far"}) wellness_.NoteAsked(origin, now_);
  }
  // All answer as quickly as they can, but for those in `round`.
  void Round(Punctuality::Round round = {}) {
    Ask();
    round.insert({{"a", 1ms}, {"b", 1ms}, {"c", 1ms}, {"far", 300ms}});
    for (const auto& [origin, took] : round) wellness_.NoteEnded(origin, took);
    wellness_.NoteRound(round);
  }
  Names Unwell(Duration later = {}) { return wellness_.Unwell(now_ + later); }

  Wellness wellness_{"self"};
  Deadline now_ = Deadline() + 1h;
};

TEST_F(WellnessTest, PausedOriginIsUnwellBeforeItsPingTimesOutAndUntilThreeAreInTime) {
  Round();
  Ask();
  wellness_.NoteEnded("b", 1ms);
  wellness_.NoteEnded("c", 1ms);
  EXPECT_EQ(Unwell(400ms), Names());
  EXPECT_EQ(Unwell(600ms), Names{"a"});
  Round({{"a", 2s}});
  Round();
  Round();
  EXPECT_EQ(Unwell(), Names{"a"});
  Round();
  EXPECT_EQ(Unwell(), Names());
}

TEST_F(WellnessTest, StallOfTheOneWhoAsksBlamesNobodyElse) {
  Round();
  Ask();
  EXPECT_EQ(Unwell(5s), Names{"self"});
  wellness_.NoteEnded("a", 5s);
  wellness_.NoteEnded("b", 5s);
  EXPECT_EQ(Unwell(5100ms), Names{"self"});
}

TEST_F(WellnessTest, OriginThatHasNeverAnsweredIsUnwell) {
  Round({{"a", 2s}});
  EXPECT_EQ(Unwell(), Names{"a"});
}

TEST_F(WellnessTest, OriginThatRestartsStartsAfresh) {
  Round({{"a", 2s}});
  EXPECT_EQ(Unwell(), Names{"a"});
  wellness_.NoteEnded("a", std::nullopt);
  EXPECT_EQ(Unwell(), Names());
}

TEST_F(WellnessTest, TwoThatAreLateInOneRackSpeakForIt) {
  std::vector<net::Member> members;
  for (const char* origin : {"a", "b", "quiet"}) members.push_back({origin, false, {.rack = "1"}});
  for (const char* origin : {"c", "far", "self"}) members.push_back({origin, false, {.rack = "2"}});
  wellness_.SetMembers(members);
  Round({{"a", 2s}, {"quiet", 1ms}});
  EXPECT_EQ(Unwell(), Names{"a"});
  Round({{"b", 2s}, {"quiet", 1ms}});
  EXPECT_EQ(Unwell(), (Names{"a", "b", "quiet"}));
}

TEST_F(WellnessTest, OneThatFindsBothOtherSitesHardToReachBlamesItself) {
  wellness_.SetMembers(std::vector<net::Member>{{"a", false, {.site = "1"}},
                                                {"b", false, {.site = "2"}},
                                                {"c", false, {.site = "3"}},
                                                {"self", false, {.site = "3"}}});
  Round();
  Round({{"a", 2s}});
  EXPECT_EQ(Unwell(), Names{"a"});
  Round({{"a", 2s}, {"b", 210ms}});
  EXPECT_EQ(Unwell(), (Names{"a", "self"}));
}

TEST_F(WellnessTest, SilentSiteWithMostOfTheOriginsIsUnwellAndTheOneWhoAsksIsNot) {
  wellness_.SetMembers(std::vector<net::Member>{{"a", false, {.site = "1"}},
                                                {"b", false, {.site = "1"}},
                                                {"c", false, {.site = "1"}},
                                                {"far", false, {.site = "2"}},
                                                {"self", false, {.site = "3"}}});
  Round();
  for (int round = 0; round < 10; ++round) {
    Round({{"a", 2s}, {"b", 2s}, {"c", 2s}});
    EXPECT_EQ(Unwell(), (Names{"a", "b", "c"}));
  }
}

TEST_F(WellnessTest, DiskIsSlowOnlyBesideTheOthers) {
  for (const char* origin : {"a", "b", "c"}) wellness_.NoteSyncTime(origin, 1s);
  EXPECT_EQ(Unwell(), Names());
  for (const char* origin : {"b", "c"}) wellness_.NoteSyncTime(origin, 10ms);
  EXPECT_EQ(Unwell(), Names{"a"});
  EXPECT_TRUE(wellness_.HasSlowDisk("a"));
  EXPECT_FALSE(wellness_.HasSlowDisk("b"));
}

}  // namespace
}  // namespace lacuna::origin
