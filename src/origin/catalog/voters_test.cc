#include "origin/catalog/voters.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <format>
#include <random>

#include "origin/catalog/rule.h"

namespace lacuna::origin {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;
using Origins = std::set<std::string>;

// Site 0 has the origins "0.0", "0.1" and so on.
Roster TierOf(const std::vector<size_t>& sizes) {
  Roster roster;
  for (size_t site = 0; site < sizes.size(); ++site) {
    for (size_t i = 0; i < sizes[site]; ++i) {
      roster.seats[std::format("{}.{}", site, i)].labels.site = std::to_string(site);
    }
  }
  return roster;
}

Origins Without(const Roster& roster, size_t site) {
  Origins origins = roster.With(Standing::kActive);
  std::erase_if(origins, [&](auto& each) { return each.starts_with(std::format("{}.", site)); });
  return origins;
}

// With `warm`, they have run since they vouched. Otherwise most of etcd has.
std::vector<std::string> AwaitedBy(const Roster& roster, const Origins& origins, bool warm) {
  Evidence evidence{.roster = roster, .catalog_unbroken = !warm};
  for (const auto& each : origins) evidence.heard[each] = {each, true, warm ? roster : Roster()};
  return Awaited(evidence);
}

std::vector<std::vector<size_t>> ShapesOfThreeOrFourSites() {
  std::vector<std::vector<size_t>> shapes;
  for (const size_t first : {1, 2, 3, 4, 5, 9, 16, 40}) {
    for (const size_t second : {1, 2, 3, 4, 16}) {
      for (const size_t third : {1, 2, 3, 16}) {
        shapes.push_back({first, second, third});
        shapes.push_back({third, second, 1, first});
      }
    }
  }
  return shapes;
}

TEST(RuleOfVoters, ThreeOriginsThatOutliveAnyOneOfSeveralSitesGoOn) {
  for (const std::vector<size_t>& shape : ShapesOfThreeOrFourSites()) {
    const Roster roster = WithVotesSettled(TierOf(shape));
    for (size_t site = 0; site < shape.size(); ++site) {
      SCOPED_TRACE(::testing::PrintToString(std::pair(shape, site)));
      const Origins survivors = Without(roster, site);
      EXPECT_EQ(CanConfirm(roster, survivors), survivors.size() >= 3);
      EXPECT_THAT(AwaitedBy(roster, survivors, /*warm=*/false), IsEmpty());
      if (survivors.size() < 3) continue;
      EXPECT_THAT(AwaitedBy(roster, survivors, /*warm=*/true), IsEmpty());
    }
  }
}

TEST(RuleOfVoters, AnyTwoOriginsMayStillBeDownUnlessOneSiteIsThenAlone) {
  for (const std::vector<size_t>& shape : {std::vector<size_t>{2, 2, 1}, {9, 2, 1}, {4, 2, 2}}) {
    const Roster roster = WithVotesSettled(TierOf(shape));
    const Origins all = roster.With(Standing::kActive);
    for (const std::string& one : all) {
      for (const std::string& other : all) {
        Origins up = all;
        up.erase(one);
        up.erase(other);
        EXPECT_TRUE(CanConfirm(roster, up)) << one << " " << other;
      }
    }
  }
}

TEST(RuleOfVoters, EitherOfTwoSitesAnswersAloneButCommitsOnlyOnceTheOtherIsForgotten) {
  for (const size_t lost : {0, 1}) {
    Roster roster = WithVotesSettled(TierOf({7, 3}));
    const Origins survivors = Without(roster, lost);
    EXPECT_THAT(AwaitedBy(roster, survivors, /*warm=*/false), IsEmpty());
    EXPECT_FALSE(CanConfirm(roster, survivors));
    EXPECT_THAT(Quorum(roster).Shortfall(survivors, Quorum::Of::kTable, "commit record"),
                HasSubstr(std::format("only origins of site {} stored", 1 - lost)));
    for (const auto& each : Without(roster, 1 - lost)) {
      roster.seats[each].standing = Standing::kForgotten;
    }
    EXPECT_TRUE(CanConfirm(roster, survivors));
  }
}

TEST(RuleOfVoters, WithoutDomainsItIsAPlainMajorityAndThreeCopies) {
  for (size_t size = 1; size <= 8; ++size) {
    const Roster roster = TierOf({size});
    EXPECT_EQ(WithNextVote(roster), std::nullopt);
    EXPECT_EQ(WithNextVote(roster, {"0.0"}).has_value(), size > kVotersKept);
    const size_t needed = std::max(std::min<size_t>(3, size), (size / 2) + 1);
    for (Origins some; some.size() < size;) {
      some.insert(std::format("0.{}", some.size()));
      EXPECT_EQ(CanConfirm(roster, some), some.size() >= needed);
      EXPECT_EQ(Quorum(roster).Confirms(some, Quorum::Of::kTier), 2 * some.size() > size);
      EXPECT_EQ(AwaitedBy(roster, some, /*warm=*/true).empty(), 2 * some.size() > size);
      EXPECT_EQ(AwaitedBy(roster, some, /*warm=*/false).empty(), size - some.size() < needed);
    }
  }
}

TEST(RuleOfVoters, ALargeTierHasNineSpreadOverItsSitesAndReplacesThoseThatAreDown) {
  for (const std::vector<size_t>& shape :
       {std::vector<size_t>{48}, {16, 16, 16}, std::vector<size_t>(16, 1)}) {
    Roster roster = WithVotesSettled(TierOf(shape));
    const Origins first = Quorum(roster).voters();
    EXPECT_EQ(first.size(), kVotersMax);
    const Origins down(first.begin(), std::next(first.begin(), 4));
    Origins up = roster.With(Standing::kActive);
    for (const std::string& each : down) up.erase(each);
    while (const std::optional<Roster> next = WithNextVote(roster, down)) {
      EXPECT_TRUE(CanConfirm(roster = *next, up));
    }
    const Origins second = Quorum(roster).voters();
    EXPECT_EQ(second.size(), kVotersMax);
    EXPECT_TRUE(std::ranges::includes(up, second));
    EXPECT_EQ(WithNextVote(roster), std::nullopt);  // Those that return get none back.
    for (size_t site = 0; site < shape.size() && shape.size() > 1; ++site) {
      EXPECT_TRUE(CanConfirm(roster, Without(roster, site)));
    }
  }
}

TEST(RuleOfVoters, VotesMoveOneAtATimeOffOriginsThatAreDownAndComeBackWithoutTheDomains) {
  Roster roster = TierOf({6, 2, 2});
  const Origins down = {"0.0", "0.1"};
  const auto settle = [&](const Origins& silent) {
    while (const std::optional<Roster> next = WithNextVote(roster, silent)) {
      EXPECT_EQ(std::ranges::count_if(
                    next->seats,
                    [&](const auto& seat) { return seat.second != roster.seats[seat.first]; }),
                1);
      EXPECT_TRUE(next->Covers(roster));
      roster = *next;
    }
    return Quorum(roster).voters();
  };
  EXPECT_EQ(settle({}), (Origins{"0.0", "0.1", "0.2", "1.0", "1.1", "2.0", "2.1"}));
  EXPECT_EQ(settle(down), (Origins{"0.2", "0.3", "0.4", "1.0", "1.1", "2.0", "2.1"}));
  roster.seats["2.0"].standing = roster.seats["2.1"].standing = Standing::kForgotten;
  EXPECT_EQ(settle(down).size(), 6);
  EXPECT_EQ(settle({}).size(), 8);
}

TEST(RuleOfVoters, OriginsThatHaveLongBeenDownCostNoMoreThanIfTheyWereForgotten) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (const std::vector<size_t>& shape : ShapesOfThreeOrFourSites()) {
    Roster roster = WithVotesSettled(TierOf(shape));
    Origins up = roster.With(Standing::kActive);
    for (Origins down; down.size() < 6;) {
      down.insert(up.extract(std::next(up.begin(), static_cast<int>(random() % up.size()))));
      if (!CanConfirm(roster, up)) break;
      SCOPED_TRACE(::testing::PrintToString(std::pair(shape, down)));
      for (int steps = 0; const std::optional<Roster> next = WithNextVote(roster, down); ++steps) {
        ASSERT_TRUE(CanConfirm(roster = *next, up));
        ASSERT_LT(steps, 20);
      }
      for (size_t site = 0; site < shape.size(); ++site) {
        Origins left;
        std::ranges::set_intersection(up, Without(roster, site), std::inserter(left, left.end()));
        const bool are_enough = left.size() >= 3 && left.begin()->front() != left.rbegin()->front();
        EXPECT_EQ(CanConfirm(roster, left), are_enough) << site;
      }
    }
  }
}

}  // namespace
}  // namespace lacuna::origin
