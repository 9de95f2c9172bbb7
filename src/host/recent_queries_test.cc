#include "host/recent_queries.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace lacuna::host {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class RecentQueriesTest : public testing::Test {
 protected:
  void Run(const std::string& table, uint64_t number, Duration wait, const Status& outcome = {}) {
    const format::Token token{table, number};
    now_ += wait;
    queries_.Note(outcome, {wait, wait / 2, {&token, 1}});
  }

  Deadline now_;
  RecentQueries queries_{[this] { return now_; }};
};

TEST_F(RecentQueriesTest, CountsAnswersAndRefusalsOfTheLastMinutes) {
  Run("t", 1, 9s);
  now_ += 16min;
  for (int ms = 1; ms <= 100; ++ms) Run("t", 1, std::chrono::milliseconds(2 * ms));
  Run("t", 1, 1s, Fail(Code::kInvalid, Reason::kBadSql, "no"));
  Run("t", 1, 1s, Fail(Code::kMissing, Reason::kFetchLimit, "no"));
  Run("t", 1, 1s, Fail(Code::kStale, Reason::kHeadBehind, "no"));
  for (int i = 0; i < 2; ++i) Run("t", 1, 1s, Fail(Code::kMissing, Reason::kOverBudget, "no"));
  const net::HostSummary summary = queries_.Summarize();
  EXPECT_EQ(std::tie(summary.answered, summary.missing, summary.stale), std::tuple(100, 2, 1));
  EXPECT_EQ(std::tie(summary.wait_p50_ms, summary.wait_p99_ms, summary.delay_p50_ms),
            std::tuple(100, 198, 50));
  EXPECT_THAT(summary.refusals, ElementsAre(net::RefusalCount{"over_budget", 2},
                                            net::RefusalCount{"head_behind", 1}));
}

TEST_F(RecentQueriesTest, AVersionsWaitIsTheLongestOfItsFirstMinute) {
  Run("t", 1, 1s);
  Run("t", 1, 90s);
  Run("t", 1, 200s);
  Run("t", 2, 1s, Fail(Code::kMissing, Reason::kOverloaded, "no"));
  Run("t", 2, 1s);
  Run("t", 3, 1s, Fail(Code::kStale, Reason::kLatestUnconfirmed, "no"));
  EXPECT_THAT(queries_.Summarize().versions,
              ElementsAre(net::VersionRead{"t", 1, 3, 90'000},
                          net::VersionRead{"t", 2, 1, net::kRefusedMs}));
}

TEST_F(RecentQueriesTest, StaysSmallAndKeepsAQuietTable) {
  Run("hourly", 1, 1ms);
  for (uint64_t number = 1; number <= 5'000; ++number) Run("busy", number, 1ms);
  const net::HostSummary summary = queries_.Summarize();
  EXPECT_EQ(summary.answered, RecentQueries::kQueriesMax);
  EXPECT_EQ(summary.versions.size(), net::kSummaryVersionsMax);
  EXPECT_EQ(summary.versions.front().table, "hourly");
  EXPECT_EQ(summary.versions.back().number, 5'000);
}

}  // namespace
}  // namespace lacuna::host
