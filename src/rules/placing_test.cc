#include "rules/placing.h"

#include <gtest/gtest.h>

namespace lacuna::rules {
namespace {

using Kind = Position::Kind;

// A table of the days 10 to 19, 20 to 29 and 30 to 39, whose first leaves.
Arrangement FirstLeaves(std::vector<Comer> comers, bool replaces = false) {
  return {.terms = {{replaces}},
          .leavers = {{0, 0, {Span{10, 19}}}},
          .comers = std::move(comers),
          .table = {Span{10, 39}},
          .has_times = true,
          .staying = std::vector<Spans>{{Span{20, 29}}, {Span{30, 39}}}};
}

Kind Unstated(Span span) { return PlaceFiles(FirstLeaves({{.spans = {span}}})).front().kind; }

TEST(Placing, BoundsPlaceOnlyWhatTheyProve) {
  EXPECT_EQ(Unstated({40, 49}), Kind::kEnd);
  EXPECT_EQ(Unstated({15, 49}), Kind::kEnd) << "a new day with late rows";
  EXPECT_EQ(Unstated({12, 21}), Kind::kInPlace);
  EXPECT_EQ(Unstated({0, 9}), Kind::kInPlace) << "nothing lies between";
  EXPECT_EQ(Unstated({22, 25}), Kind::kUnproved) << "a late file, or a correction of times";
  EXPECT_EQ(Unstated({-40, 49}), Kind::kUnproved);
}

TEST(Placing, ClocksThatDisagreeProveNothing) {
  Arrangement arrangement = FirstLeaves({{.spans = {Span{10, 19}, Span{40, 49}}}});
  arrangement.leavers[0].spans.push_back(Span{10, 19});
  arrangement.table.push_back(Span{10, 39});
  for (Spans& spans : arrangement.staying.value()) spans.push_back(spans[0]);
  EXPECT_EQ(PlaceFiles(arrangement).front().kind, Kind::kUnproved);
}

TEST(Placing, AStatedPlaceNeedsNoBounds) {
  const Comer replacing{.intent = {.replaces = true}, .spans = {Span{40, 49}}};
  Comer later = replacing;
  later.run = 1;
  const Comer appended{.intent = {.appends = true}, .spans = {Span{10, 19}}};
  const Position first{Kind::kInPlace, 0};
  EXPECT_EQ(PlaceFiles(FirstLeaves({replacing, replacing, later, appended}, true)),
            (std::vector{first, first, Position(), Position()}));
}

}  // namespace
}  // namespace lacuna::rules
