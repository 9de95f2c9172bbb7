#include "query/engine.h"

#include <gmock/gmock.h>

#include <atomic>
#include <latch>
#include <thread>

#include "base/result_testing.h"
#include "base/scratch_testing.h"
#include "query/query_testing.h"

namespace lacuna::query {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::StartsWith;

constexpr uint64_t kRows = 200'000;

Status Refusal() { return Fail(Code::kMissing, Reason::Named("injected"), "refused"); }

const format::TestFile& Numbers() {
  static const auto file = MakeFile(std::format("SELECT i, i % 3 AS m FROM range({}) t(i)", kRows));
  return file;
}

class EngineTest : public ::testing::Test {
 protected:
  EngineTest() { host_.Append("numbers", {Numbers()}); }
  TestHost host_;
};

TEST_F(EngineTest, RowsKeepTheTablesOrder) {
  host_.chunks_arrive_backwards = true;
  for (const uint64_t step : {1, 50}) {
    const Trace trace = host_.Run(std::format("SELECT i FROM numbers WHERE i % {} = 0", step));
    ASSERT_EQ(trace.rows.size(), kRows / step);
    EXPECT_EQ(trace.outcome.rows, kRows / step);
    for (size_t i = 0; i < trace.rows.size(); ++i) {
      ASSERT_EQ(trace.rows[i], std::to_string(i * step));
    }
  }
}

TEST_F(EngineTest, AggregatesTakeRowGroupsAsTheyArriveUnlessOrderMatters) {
  TestHost one_thread({.threads = 1});
  one_thread.Append("numbers", {Numbers()});
  one_thread.chunks_arrive_backwards = true;
  EXPECT_THAT(one_thread.Run("SELECT sum(i) FROM numbers").rows, ElementsAre("19999900000"));
  EXPECT_THAT(one_thread.Run("SELECT first(i) FROM numbers").rows, ElementsAre("0"));
}

TEST_F(EngineTest, EachChunkHasItsOwnDictionary) {
  host_.Append("words", {MakeFile("SELECT 'a' || i % 2 AS w FROM range(999) t(i)"),
                         MakeFile("SELECT 'b' || i % 2 AS w FROM range(999) t(i)")});
  EXPECT_THAT(host_.Run("SELECT w FROM words GROUP BY w ORDER BY w").rows,
              ElementsAre("a0", "a1", "b0", "b1"));
}

TEST_F(EngineTest, NothingIsSentUnlessTheFillIsDurable) {
  host_.on_finish = Refusal;
  const Trace trace = host_.Run("SELECT i FROM numbers");
  EXPECT_EQ(trace.reason(), "injected");
  EXPECT_TRUE(trace.rows.empty());
}

TEST_F(EngineTest, AFailedReadIsReturnedUnchangedEvenFromUnderTry) {
  host_.on_read = Refusal;
  EXPECT_EQ(host_.Run("SELECT sum(TRY(i)) FROM numbers").reason(), "injected");
  EXPECT_EQ(host_.Run("SELECT i FROM numbers WHERE m = 1 LIMIT 1").reason(), "injected");
}

TEST_F(EngineTest, ASinkErrorEndsAnEndlessResult) {
  host_.on_write = Refusal;
  EXPECT_EQ(host_.Run("FROM numbers a, numbers b, numbers c").reason(), "injected");
}

TEST_F(EngineTest, ASlowSinkHoldsBackTheScan) {
  TestHost host({.memory_bytes_max = 64 << 20, .threads = 2});
  host.Append("numbers", {Numbers()});
  std::atomic<int> reads = 0;
  host.on_read = [&] {
    ++reads;
    return Status();
  };
  host.on_write = [] {
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
    return Refusal();
  };
  // A row group makes 2 MB, and 8 MB may wait.
  EXPECT_EQ(host.Run("SELECT repeat('x', 1000) || i FROM numbers").reason(), "injected");
  EXPECT_LT(reads, 12);
}

TEST_F(EngineTest, CancellingStopsAnEndlessQueryAndNoOther) {
  std::stop_source stop;
  std::latch started(1);
  std::atomic<bool> first = true;
  host_.on_read = [&] {
    if (first.exchange(false)) started.count_down();
    return Status();
  };
  std::thread endless([&] {
    const Request request = {
        .sql = "SELECT sum(a.i * b.i * c.m) FROM numbers a, numbers b, numbers c"};
    EXPECT_EQ(host_.Run(request, stop.get_token()).reason(), "cancelled");
  });
  started.wait();
  EXPECT_THAT(host_.Run("SELECT sum(m) FROM numbers").rows, ElementsAre("199999"));
  stop.request_stop();
  endless.join();
}

TEST_F(EngineTest, PinsAllTablesInOneCall) {
  host_.Append("other", {MakeFile("SELECT 1 AS i")});
  const Trace trace = host_.Run(
      "WITH c AS (FROM Other) SELECT count(*) FROM c JOIN NUMBERS USING (i) WHERE i IN (FROM "
      "other)");
  EXPECT_THAT(trace.rows, ElementsAre("1"));
  EXPECT_EQ(trace.resolves, 1);
  EXPECT_EQ(host_.Run("FROM absent").reason(), "no_table");
}

TEST_F(EngineTest, DescribesShowsAndPivots) {
  EXPECT_THAT(host_.Run("SHOW TABLES").rows, ElementsAre("numbers"));
  const Trace described = host_.Run("DESCRIBE numbers");
  EXPECT_THAT(described.rows, ElementsAre(StartsWith("i,BIGINT"), StartsWith("m,BIGINT")));
  EXPECT_EQ(described.footers, 0);
  const std::string pivot = "PIVOT (FROM numbers WHERE i < 6) ON m USING sum(i)";
  EXPECT_THAT(host_.Run(pivot).rows, ElementsAre("3,5,7"));
  EXPECT_EQ(host_.Run({.sql = pivot, .mode = Mode::kExplain}).outcome.foresight,
            Foresight::kAtLeast);
}

TEST_F(EngineTest, ARecursiveQueryScansAgainWithoutAnotherFill) {
  const Trace trace = host_.Run(
      "WITH RECURSIVE r(n) AS (SELECT 0::BIGINT UNION ALL SELECT n + i FROM r, numbers "
      "WHERE i = 2 AND n < 6) FROM r");
  EXPECT_THAT(trace.rows, ElementsAre("0", "2", "4", "6"));
  EXPECT_THAT(trace.fills, ElementsAre(1));
}

TEST_F(EngineTest, RefusesWhatIsNotOneReadOnlyStatement) {
  for (const char* sql : {"CREATE TABLE t AS SELECT 1", "CREATE TEMP TABLE t AS PIVOT numbers ON m",
                          "SET threads = 1", "COPY numbers TO 'out.csv'", "ATTACH ':memory:' AS m",
                          "LOAD json", "PRAGMA version", "CALL range(1)",
                          "EXPLAIN ANALYZE CREATE TABLE t (i INT)", "DELETE FROM numbers"}) {
    EXPECT_EQ(host_.Run(sql).reason(), "not_read_only") << sql;
  }
  for (const char* sql : {"", "SELECT 1; SELECT 2", "SELEC 1", "SELECT nothing FROM numbers"}) {
    EXPECT_EQ(host_.Run(sql).reason(), "bad_sql") << sql;
  }
  EXPECT_EQ(host_.Run(std::string(kSqlBytesMax + 1, ' ')).reason(), "sql_too_long");
}

TEST_F(EngineTest, RefusesFilesAndTheEnginesOwnState) {
  for (const char* sql :
       {"FROM 'file.parquet'", "FROM read_csv('README.md')", "FROM glob('*')",
        "FROM read_parquet('lacuna://chunks')", "FROM duckdb_settings()", "FROM enable_logging()",
        "FROM query('FROM read_text(''README.md'')')", "SELECT json_serialize_plan('SELECT 1')"}) {
    EXPECT_EQ(host_.Run(sql).reason(), "forbidden") << sql;
  }
}

TEST_F(EngineTest, NamesABadTimeZone) {
  const Trace trace = host_.Run({.sql = "SELECT 1", .time_zone = "Mars/Olympus"});
  ASSERT_EQ(trace.reason(), "bad_time_zone");
  EXPECT_THAT(trace.status.error().message, HasSubstr("Mars/Olympus"));
}

TEST(SpillTest, ASortLargerThanMemorySpillsOrIsRefused) {
  const std::string sql =
      "SELECT max(n) FROM (SELECT row_number() OVER (ORDER BY hash(i)) AS n FROM range(6000000) "
      "t(i))";
  const ScratchDirectory scratch;
  EngineOptions options = {.memory_bytes_max = 64 << 20};
  EXPECT_EQ(TestHost(options).Run(sql).reason(), "out_of_memory");
  options.spill_folder = scratch.path() / "spill";
  EXPECT_THAT(TestHost(options).Run(sql).rows, ElementsAre("6000000"));
  options.spill_bytes_max = 1 << 20;
  EXPECT_EQ(TestHost(options).Run(sql).reason(), "out_of_memory");
}

}  // namespace
}  // namespace lacuna::query
