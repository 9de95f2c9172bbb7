#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>

#include "base/scratch_testing.h"
#include "query/query_testing.h"

namespace lacuna::query {
namespace {

using ::testing::ElementsAre;

Trace RunInLittleMemory(const std::string& sql, uint64_t megabytes = 48) {
  const ScratchDirectory scratch;
  EngineOptions options = {.memory_bytes_max = megabytes << 20};
  EXPECT_EQ(TestHost(options).Run(sql).reason(), "out_of_memory");
  options.spill_folder = scratch.path() / "spill";
  return TestHost(options).Run(sql);
}

TEST(SeriesSpillTest, BarsThatDoNotFitAreGroupedByTheEngine) {
  const Trace trace = RunInLittleMemory(
      "SELECT count(*), sum(n) FROM (SELECT time_bucket(INTERVAL 1 SECOND, make_timestamp(i * "
      "1000000)), max(i % 3) AS n FROM range(2100000) t(i) GROUP BY 1)",
      96);
  EXPECT_THAT(trace.rows, ElementsAre("2100000,2100000"));
}

TEST(SeriesSpillTest, DistinctOnSortsIfItsKeysDoNotFit) {
  const Trace trace = RunInLittleMemory(
      "SELECT count(*), min(i) FROM (SELECT DISTINCT ON (i // 2) i FROM range(1200000) t(i) "
      "ORDER BY repeat('x', 100 + i % 2) DESC)",
      96);
  EXPECT_THAT(trace.rows, ElementsAre("600000,1"));
}

TEST(SeriesSpillTest, AGroupThatDoesNotFitIsSortedByTheEngine) {
  const Trace trace =
      RunInLittleMemory("SELECT time_weighted_avg(i % 2, -i) FROM range(2500001) t(i)");
  EXPECT_THAT(trace.rows, ElementsAre("0.5"));
}

TEST(SeriesSpillTest, QuotesThatDoNotFitAreJoinedByTheEngine) {
  const auto run = [](const std::string& start) {
    return TestHost({.memory_bytes_max = 48U << 20})
        .Run(
            "SELECT count(*) FROM range(10) t(i) JOIN range(2000000) q(i) ON t.i = q.i % 10 AND "
            "q.i BETWEEN " +
            start + " AND t.i + 999999");
  };
  EXPECT_EQ(run("prevailing(t.i)").reason(), "out_of_memory") << "the engine has no such join";
  EXPECT_THAT(run("t.i").rows, ElementsAre("1000000"));
}

}  // namespace
}  // namespace lacuna::query
