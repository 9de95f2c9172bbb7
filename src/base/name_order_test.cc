#include "base/name_order.h"

#include <gtest/gtest.h>

namespace lacuna {
namespace {

using Names = std::vector<std::string>;

Names Sorted(Names names, AfterPoint reading) {
  std::ranges::reverse(names);
  SortByName(names, {}, reading);
  return names;
}

void ExpectOrder(const Names& expected) {
  EXPECT_EQ(Sorted(expected, AfterPoint::kShownOrCounter), expected);
  EXPECT_EQ(Sorted(expected, AfterPoint::kShownOrFraction), expected);
}

TEST(NameOrder, ComparesNumbersByValue) {
  ExpectOrder({"part", "part-0", "part-02", "part-2", "part-2.parquet", "part-10",
               "part-99999999999999999999999", "part-100000000000000000000000", "part-a"});
  ExpectOrder({"00000-2-b", "00000-10-a"});
  ExpectOrder({"h9", "h10", "h100"});
  ExpectOrder({"hour=9/b", "hour=9-late/a", "hour=10/a"});
}

TEST(NameOrder, ComparesFractionsByValue) {
  ExpectOrder({"t-9.pq", "t-9.05.pq", "t-9.25.pq", "t-9.5.pq", "t-10.0.pq", "t-10.125.pq"});
  ExpectOrder({"t9s_c", "t9.05s_a", "t9.2s_b", "t9.25s_a", "t9.5s_a"});
  ExpectOrder({"k=97/a", "k=97.25/a", "k=97.5/a", "k=100/a"});
  ExpectOrder({"9s", "9.5s", "10s"});
  ExpectOrder({"2000.25", "2000.5", "2000.75"});
  ExpectOrder({"p-1.9", "p-1.10", "t-1.25", "t-1.5", "t-1.75"});
  ExpectOrder({"9.25", "9.50", "10.00"});
}

TEST(NameOrder, TakesNoVersionsOrCountersForFractions) {
  ExpectOrder({"2027.1.8.pq", "2027.1.11.pq", "2027.11.2.pq"});
  ExpectOrder({"20270105.0.pq", "20270105.6.pq", "20270105.12.pq", "20270105.25.pq"});
  ExpectOrder({"d5.0.pq", "d5.6.pq", "d5.12.pq", "d5.18.pq"});
  ExpectOrder({"p-1.2.pq", "p-1.9.pq", "p-1.10.pq", "p-1.11.pq"});
  ExpectOrder({"h9.5", "h9.15", "h9.25"});
  ExpectOrder({"b1.0", "b1.64", "b1.128"});
  ExpectOrder({"20270105.2", "20270105.18", "20270105.19"});
  ExpectOrder({"t2027-01-05.6", "t2027-01-05.12"});
  ExpectOrder({"t-9.pq", "t-9.1.pq", "t-9.2.pq", "t-9.10.pq"});
  ExpectOrder({"v1.2.pq", "v1.3.1.pq", "v1.4.pq", "v1.10.1.pq"});
  ExpectOrder({"v1.pq", "v1.2.pq", "v1.2.1.pq", "v1.3.pq"});
  ExpectOrder({"2027.9", "2027.11"});
  ExpectOrder({"202701.9", "202701.10"});
  ExpectOrder({"202701.6", "202701.12", "202701.18"});
}

TEST(NameOrder, HasTwoReadingsWhereNoNameShowsWhichIsMeant) {
  for (const Names& counters : {Names{"9.3", "9.27"},
                                {"9.5", "9.25"},
                                {"t9.5s_b", "t9.25s_a"},
                                {"p1.99", "p1.101"},
                                {"2000.5", "2000.25"},
                                {"193005.5", "193005.25"},
                                {"19304512.5", "19304512.25"}}) {
    const Names fractions(counters.rbegin(), counters.rend());
    EXPECT_EQ(Sorted(counters, AfterPoint::kShownOrCounter), counters);
    EXPECT_EQ(Sorted(counters, AfterPoint::kShownOrFraction), fractions);
  }
}

TEST(NameOrder, TakesNoNeighbouringCountersForEvenFractions) {
  const Names counters = {"d5.2", "d5.18", "d5.19"};
  EXPECT_EQ(Sorted(counters, AfterPoint::kShownOrCounter), counters);
}

TEST(NameOrder, TakesTheUsersWordOverTheNames) {
  const Names fractions = {"9.10", "9.5"};
  EXPECT_EQ(Sorted(fractions, AfterPoint::kFraction), fractions);
  const Names counters = {"9.pq", "9.5.pq", "9.25.pq", "9.75.pq"};
  EXPECT_EQ(Sorted(counters, AfterPoint::kCounter), counters);
}

TEST(NameOrder, KeepsIdsOfOneWidthInTheOrderOfTheirBytes) {
  ExpectOrder({"seg-00000009", "seg-0000000a", "seg-00000010", "summary"});
  ExpectOrder({"01943a10-7c2e", "01943a9f-0b11", "01944000-ffff"});
  ExpectOrder({"a/0f-9", "a/0f-10", "a/10-1", "b/2", "b/100"});
}

}  // namespace
}  // namespace lacuna
