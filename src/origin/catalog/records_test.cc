#include "origin/catalog/records.h"

#include <gtest/gtest.h>

#include <array>
#include <limits>
#include <numeric>

#include "origin/catalog/messages.h"

namespace lacuna::origin {
namespace {

TEST(RetentionTest, EachDroppedTableIsFreedAtItsOwnTimeInAnyOrder) {
  std::array<int64_t, 4> ends{};
  std::iota(ends.begin(), ends.end(), 1);
  do {
    Retention retention;  // Four tables of two versions each, and then one that is not dropped.
    for (uint64_t i = 0; i < ends.size(); ++i) retention.drops.push_back({2 * (i + 1), ends[i]});
    for (int64_t now = 0; now <= 4; ++now) {
      retention.EndGraces(now, [&](const Drop& drop) { return drop.ends_ms <= now; });
      for (uint64_t number = 1; number <= 9; ++number) {
        EXPECT_EQ(retention.Dropped(number), number < 9);
        EXPECT_EQ(retention.Expired(number), number < 9 && ends[(number - 1) / 2] <= now);
      }
    }
    EXPECT_EQ(retention, (Retention{.expired_below = 9, .freed_through = 8}));
  } while (std::ranges::next_permutation(ends).found);
}

TEST(RetentionTest, ALaterChangeOutranksManyEarlierOnesAndAClockThatGoesBackLowersNothing) {
  uint64_t lost = 7;
  for (int64_t now_ms = 1'000; now_ms < 1'100; ++now_ms) lost = NextRevision(lost, {}, now_ms);
  EXPECT_GT(NextRevision(7, {}, 2'000), lost);
  EXPECT_GT(NextRevision(lost, {}, -5), lost);
}

TEST(RetentionTest, AChangeAfterAnOriginWasForgottenOutranksItsOwnWhateverTheClocks) {
  Roster roster = {{{"a", {}}, {"b", {}}}};
  const uint64_t lost = NextRevision(7, roster, std::numeric_limits<int64_t>::max());
  roster.seats["b"] = {Standing::kForgotten, 1};
  EXPECT_GT(NextRevision(7, roster, 0), lost);
}

TEST(RetentionTest, LongRunsOfSparedVersionsAreWrittenShortAndEachTextIsReadBackAsItWas) {
  Retention retention{.expired_below = 300'000, .spared = {1, 3, 4, 299'000}};
  for (uint64_t number = 10; number < 200'000; ++number) retention.spared.insert(number);
  for (const bool in_runs : {false, true}) {
    retention.in_runs = in_runs;
    const std::string text = net::ToJson(retention);
    EXPECT_EQ(text.size() < 200, in_runs);
    const Retention read = *net::FromJson<Retention>(text);
    EXPECT_EQ(read, retention);
    EXPECT_EQ(net::ToJson(read), text);
  }
}

}  // namespace
}  // namespace lacuna::origin
