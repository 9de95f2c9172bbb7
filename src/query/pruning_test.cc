// What queries fetch. tests/e2e/query/test_sql_against_duckdb.py checks their answers much more
// widely.
#include <gmock/gmock.h>

#include <format>

#include "base/result_testing.h"
#include "query/query_testing.h"

namespace lacuna::query {
namespace {

using ::testing::ElementsAre;
using ::testing::SizeIs;

constexpr int kRowsPerDay = 2048;
constexpr int kDaysPerFile = 4;
constexpr int kFiles = 100;

// One row group for each day, from 1 January 2026. Row i has id i.
std::vector<format::TestFile> MakeDays() {
  std::vector<format::TestFile> files;
  files.reserve(kFiles);
  for (int file = 0; file < kFiles; ++file) {
    files.push_back(MakeFile(std::format(
        "SELECT i AS id, TIMESTAMPTZ '2026-01-01 00:00:00+00' + to_microseconds(i * 42187500) AS "
        "ts, 'S' || (i % 7) AS sym, (i * 7919 % 1000) / 4 AS price, {{'a': i, 'b': -i}} AS pair "
        "FROM range({}, {}) t(i)",
        file * kDaysPerFile * kRowsPerDay, (file + 1) * kDaysPerFile * kRowsPerDay)));
  }
  return files;
}

const std::vector<format::TestFile>& Days() {
  static const auto days = MakeDays();
  return days;
}

class PruningTest : public ::testing::Test {
 protected:
  PruningTest() { host_.Append("ticks", Days()); }

  Trace Run(const std::string& sql, const std::string& zone = "UTC") {
    Trace trace = host_.Run({.sql = sql, .time_zone = zone});
    EXPECT_OK(trace.status) << sql;
    EXPECT_FALSE(trace.sent_before_durable) << sql;
    return trace;
  }

  // Checks the number of rows that match, and of row groups that are fetched to find them.
  void ExpectMatches(const std::string& where, int rows, uint64_t row_groups,
                     const std::string& zone = "UTC") {
    const Trace trace = Run("SELECT count(ts) FROM ticks WHERE " + where, zone);
    EXPECT_THAT(trace.rows, ElementsAre(std::to_string(rows))) << where;
    const uint64_t columns = where.find("id") == std::string::npos ? 1 : 2;
    EXPECT_EQ(trace.chunks, row_groups * columns) << where;
  }

  TestHost host_;
};

TEST_F(PruningTest, RangesAndLists) {
  ExpectMatches("ts >= '2026-03-01' AND ts < '2026-03-03'", 4096, 2);
  ExpectMatches("id BETWEEN 2048 AND 4096", 2049, 2);
  ExpectMatches("id IN (1, 5000)", 2, 2);
  ExpectMatches("id IN (1, 2, 3, 5000, 5001, 800000, 900000)", 6, 3);
  ExpectMatches("id < 5 OR id > 819190", 14, 2);
  ExpectMatches("NOT (id >= 10)", 10, 1);
  ExpectMatches("id IS NULL", 0, 0);
  ExpectMatches("sym LIKE 'T%'", 0, 0);
  ExpectMatches("ts > now() + INTERVAL 100 YEAR", 0, 0);
}

TEST_F(PruningTest, MonotoneFunctions) {
  ExpectMatches("ts::DATE = '2026-02-03'", 2048, 1);
  ExpectMatches("ts::DATE IN ('2026-02-03', '2026-05-01')", 4096, 2);
  ExpectMatches("year(ts) = 2027", 35 * 2048, 35);
  ExpectMatches("year(ts) = 2026 AND month(ts) = 2", 28 * 2048, 28);
  ExpectMatches("date_trunc('month', ts) = '2026-04-01'", 30 * 2048, 30);
  ExpectMatches("time_bucket(INTERVAL 1 DAY, ts) = '2026-04-01'", 2048, 1);
  ExpectMatches("strftime(ts, '%Y-%m-%d') = '2026-04-01'", 2048, 1);
  ExpectMatches("ts + INTERVAL 1 DAY < '2026-01-03'", 2048, 1);
  ExpectMatches("epoch(ts) < 1767225600 + 86400", 2048, 1);
  ExpectMatches("date_diff('day', ts, DATE '2026-01-03') > 0", 4096, 2);
  ExpectMatches("id // 2048 = 7", 2048, 1);
  ExpectMatches("-id > -10", 10, 1);
}

TEST_F(PruningTest, TimeZones) {
  ExpectMatches("ts::DATE = '2026-02-03'", 2048, 2, "America/New_York");
  ExpectMatches("(ts AT TIME ZONE 'Asia/Tokyo')::DATE = '2026-02-03'", 2048, 2);
  // The clocks go back, so this day has 25 hours.
  ExpectMatches("ts::DATE = '2026-11-01'", 2133, 2, "America/New_York");
}

TEST_F(PruningTest, OpensOnlyTheFootersThatCanMatch) {
  const Trace trace = Run("SELECT sum(price) FROM ticks WHERE ts::DATE = '2026-06-01'");
  EXPECT_EQ(trace.footers, 1);
  EXPECT_THAT(trace.fills, ElementsAre(2));
}

TEST_F(PruningTest, CountFetchesOnlyTheEdgesOfItsRange) {
  Trace trace = Run("SELECT count(*) FROM ticks");
  EXPECT_THAT(trace.rows, ElementsAre("819200"));
  EXPECT_EQ(trace.chunks + trace.footers + trace.pages, 0);
  trace = Run("SELECT count(*) FROM ticks WHERE id BETWEEN 100 AND 700099");
  EXPECT_THAT(trace.rows, ElementsAre("700000"));
  EXPECT_EQ(trace.chunks, 2);
  EXPECT_EQ(trace.footers, 2);
}

TEST_F(PruningTest, FetchesOnlyTheFieldsOfAStructThatAreUsed) {
  const Trace trace = Run("SELECT sum(pair.b) FROM ticks WHERE id < 4");
  EXPECT_THAT(trace.rows, ElementsAre("-6"));
  EXPECT_EQ(trace.chunks, 2);
}

TEST_F(PruningTest, ScansOfOnePlanShareOneFill) {
  const Trace trace =
      Run("SELECT (SELECT sum(id) FROM ticks WHERE id < 3), "
          "(SELECT count(sym) FROM ticks WHERE id < 2049)");
  EXPECT_THAT(trace.rows, ElementsAre("3,2049"));
  EXPECT_THAT(trace.fills, ElementsAre(4));
}

TEST_F(PruningTest, LimitFetchesAboutOneRowGroup) {
  host_.scan_bytes_max = 200'000;
  Trace trace = Run("SELECT * FROM ticks LIMIT 10");
  EXPECT_THAT(trace.rows, SizeIs(10));
  EXPECT_THAT(trace.fills, ElementsAre(6));
  EXPECT_EQ(trace.footers, 1);
  trace = Run("SELECT id FROM ticks WHERE sym LIKE '%3' LIMIT 2 OFFSET 1");
  EXPECT_THAT(trace.rows, ElementsAre("10", "17"));
  EXPECT_EQ(trace.chunks, 2);
  trace = Run("SELECT id FROM ticks JOIN (VALUES ('S1'), ('S2')) v(sym) USING (sym) LIMIT 5");
  EXPECT_THAT(trace.rows, SizeIs(5));
  // A limit finds that it is full only when it is offered more rows, here those of a second wave.
  EXPECT_THAT(trace.fills, ElementsAre(2, 4));
}

TEST_F(PruningTest, TopNAndExtremesFetchOnlyWhatDecidesThem) {
  host_.scan_bytes_max = 200'000;
  Trace trace = Run("SELECT id FROM ticks ORDER BY ts DESC LIMIT 2");
  EXPECT_THAT(trace.rows, ElementsAre("819199", "819198"));
  EXPECT_THAT(trace.fills, ElementsAre(2));
  EXPECT_EQ(trace.footers, 1);
  trace =
      Run("SELECT id FROM ticks WHERE sym IN ('S0', 'a', 'b', 'c', 'd', 'e') ORDER BY ts DESC "
          "LIMIT 400");
  EXPECT_EQ(trace.rows.back(), "816403");
  EXPECT_LE(trace.chunks, 8);
  trace = Run("SELECT count(*), min(id), max(id), arg_max(sym, ts) FROM ticks");
  EXPECT_THAT(trace.rows, ElementsAre("819200,0,819199,S3"));
  EXPECT_EQ(trace.chunks, 6);
  trace =
      Run("SELECT id FROM ticks JOIN (VALUES ('S1'), ('S2')) v(sym) USING (sym) "
          "ORDER BY ts DESC LIMIT 1");
  EXPECT_THAT(trace.rows, ElementsAre("819198"));
  EXPECT_LE(trace.chunks, 9);
}

TEST_F(PruningTest, BoundsFoundAtRunTime) {
  host_.scan_bytes_max = 200'000;
  ExpectMatches("ts > (SELECT max(ts) FROM ticks) - INTERVAL 1 DAY", 2048, 1);
  ExpectMatches("ts::DATE IN (SELECT unnest([DATE '2026-01-05', DATE '2026-12-05']))", 4096, 2);
  Trace trace =
      Run("WITH b AS (SELECT max(ts) AS last FROM ticks) SELECT count(ts) FROM ticks WHERE ts > "
          "(SELECT last - INTERVAL 3 DAY FROM b) AND ts <= (SELECT last - INTERVAL 2 DAY FROM b)");
  EXPECT_THAT(trace.rows, ElementsAre("2048"));
  EXPECT_EQ(trace.chunks, 2);
  trace =
      Run("SELECT count(*) FROM (VALUES (10, 19), (500000, 500009)) w(lo, hi) "
          "JOIN ticks ON id BETWEEN lo AND hi");
  EXPECT_THAT(trace.rows, ElementsAre("20"));
  EXPECT_EQ(trace.chunks, 2);
}

TEST_F(PruningTest, DistancesFromAConstant) {
  const std::string noon = "TIMESTAMPTZ '2026-02-03 12:00:00+00'";
  ExpectMatches(noon + " - ts > INTERVAL 1 MONTH", 7168, 4);
  ExpectMatches("ts - " + noon + " BETWEEN INTERVAL 0 HOUR AND INTERVAL 3 HOUR", 257, 1);
  ExpectMatches("abs(epoch(ts - " + noon + ")) < 60", 3, 1, "America/New_York");
  ExpectMatches("extract(epoch FROM " + noon + " - ts) = 86400", 1, 1);
  ExpectMatches("now() - ts > INTERVAL 100 YEAR", 0, 0);
  ExpectMatches("abs(id - 5000) <= 2", 5, 1);
}

TEST_F(PruningTest, AJoinAboveGroupsOrWindows) {
  host_.scan_bytes_max = 200'000;
  for (const std::string days : {"SELECT ts::DATE AS day, count(*) AS n FROM ticks GROUP BY day",
                                 "SELECT DISTINCT ts::DATE AS day, 2048 AS n FROM ticks",
                                 "SELECT day, count(*) OVER (PARTITION BY day) AS n FROM (SELECT "
                                 "ts::DATE AS day FROM ticks)"}) {
    const Trace trace =
        Run("SELECT count(DISTINCT day), min(n) FROM (" + days +
            ") JOIN (VALUES (DATE '2026-01-05'), ('2026-12-05')) v(day) USING (day)");
    EXPECT_THAT(trace.rows, ElementsAre("2,2048")) << days;
    EXPECT_EQ(trace.chunks, 2) << days;
  }
}

TEST_F(PruningTest, SubqueriesUnderOr) {
  host_.scan_bytes_max = 200'000;
  ExpectMatches("ts > (SELECT max(ts) FROM ticks) - INTERVAL 1 DAY OR ts < '2026-01-02'", 4096, 2);
  ExpectMatches("id = (SELECT 5) OR id = (SELECT 5000) OR id IN (FROM range(9000, 9009))", 11, 3);
  ExpectMatches("id < 2 OR EXISTS (FROM range(5000, 5003) r(x) WHERE x = id)", 5, 2);
  ExpectMatches("id < 2 OR EXISTS (FROM range(999) r(x) WHERE x = id // 10 AND x > 997)", 12, 2);
  ExpectMatches("id < 2 OR id IN (SELECT NULL::BIGINT) OR id > (SELECT 1 WHERE false)", 2, 1);
  const Trace trace =
      Run("SELECT count(*) FROM ticks WHERE (SELECT max(ts) FROM ticks) - ts < INTERVAL 1 HOUR");
  EXPECT_THAT(trace.rows, ElementsAre("86"));
  EXPECT_EQ(trace.chunks, 1);
}

TEST_F(PruningTest, TheRightSideOfAnAsofJoin) {
  host_.scan_bytes_max = 200'000;
  const auto matches = [&](const std::string& left, const std::string& on) {
    return Run("SELECT r.id FROM (" + left + ") l ASOF LEFT JOIN ticks r ON " + on + " ORDER BY 1");
  };
  // The first row of a day, whose match is in the day before.
  Trace trace = matches("FROM ticks WHERE id = 204800", "l.sym = r.sym AND l.ts > r.ts");
  EXPECT_THAT(trace.rows, ElementsAre("204793"));
  EXPECT_LE(trace.chunks, 9);
  trace = matches("FROM ticks WHERE id = 204799", "l.sym = r.sym AND l.ts < r.ts");
  EXPECT_THAT(trace.rows, ElementsAre("204806"));
  EXPECT_LE(trace.chunks, 9);
  trace = matches("SELECT unnest([-5, 5000, NULL]) AS id", "l.id >= r.id");
  EXPECT_THAT(trace.rows, ElementsAre("5000", "null", "null"));
  EXPECT_EQ(trace.chunks, 3);
  // A match far back is found, and only its row group gives the other columns.
  trace =
      Run("SELECT r.sym FROM (VALUES (3, 40000)) l(k, id) ASOF JOIN "
          "(SELECT *, if(id % 30000 = 10, 3, 4) AS k FROM ticks) r ON l.k = r.k AND l.id >= r.id");
  EXPECT_THAT(trace.rows, ElementsAre("S1"));
  EXPECT_LE(trace.chunks, 10);
}

TEST_F(PruningTest, EachUseOfAPlainCteIsPrunedByItself) {
  const Trace trace =
      Run("WITH a AS (SELECT id, sym FROM ticks), b AS (SELECT id FROM a WHERE id > 5) "
          "SELECT count(*) FROM b WHERE id > (SELECT max(id) FROM b) - 10");
  EXPECT_THAT(trace.rows, ElementsAre("10"));
  EXPECT_EQ(trace.chunks, 1);
}

TEST_F(PruningTest, AJoinDoesNotReachBelowALimit) {
  const Trace trace =
      Run("SELECT count(*) FROM (SELECT id FROM ticks WHERE sym <> 'S0' LIMIT 100000) "
          "JOIN (VALUES (700001), (700002)) v(id) USING (id)");
  EXPECT_THAT(trace.rows, ElementsAre("0"));
}

TEST_F(PruningTest, ExplainStartsNoFill) {
  const auto explain = [&](const std::string& sql) {
    Trace trace = host_.Run({.sql = sql, .mode = Mode::kExplain});
    EXPECT_OK(trace.status);
    EXPECT_TRUE(trace.fills.empty() && trace.rows.empty());
    return std::pair(trace.chunks, trace.outcome.foresight);
  };
  using Foreseen = std::pair<uint64_t, Foresight>;
  EXPECT_EQ(explain("SELECT sum(price) FROM ticks WHERE id < 4096"),
            Foreseen(4, Foresight::kExact));
  EXPECT_EQ(explain("SELECT max(ts) FROM ticks"), Foreseen(1, Foresight::kExact));
  EXPECT_EQ(explain("SELECT id FROM ticks WHERE price = 1 LIMIT 5"),
            Foreseen(2, Foresight::kAtLeast));
  EXPECT_EQ(explain("SELECT id FROM ticks JOIN range(5) r(id) USING (id)"),
            Foreseen(400, Foresight::kAtMost));
  EXPECT_TRUE(Run("EXPLAIN SELECT sum(price) FROM ticks").fills.empty());
}

TEST_F(PruningTest, FetchDecodesNothingUnlessTheDataDecides) {
  host_.on_read = [] { return Status(Fail(Code::kIo, Reason::Named("read"), "a chunk was read")); };
  Trace trace = host_.Run({.sql = "SELECT price FROM ticks WHERE id < 4096", .mode = Mode::kFetch});
  EXPECT_OK(trace.status);
  EXPECT_THAT(trace.fills, ElementsAre(4));
  host_.on_read = nullptr;
  trace = host_.Run({.sql = "FROM ticks WHERE price = 1 LIMIT 1", .mode = Mode::kFetch});
  EXPECT_THAT(trace.fills, ElementsAre(1, 6));
  EXPECT_TRUE(trace.rows.empty());
}

TEST(LargeScanTest, IsSeveralFillsAndIsRefusedBeforeTheFirst) {
  TestHost host({.scan_footer_bytes_max = 40'000, .threads = 4});
  host.Append("ticks", Days());
  Trace trace = host.Run("SELECT count(*), sum(id) FROM ticks");
  EXPECT_THAT(trace.rows, ElementsAre("819200,335543910400"));
  EXPECT_GT(trace.fills.size(), 5);
  EXPECT_EQ(trace.chunks, 400);

  host.scan_bytes_max = 300'000;
  trace = host.Run("SELECT sum(id) FROM ticks");
  EXPECT_EQ(trace.reason(), "too_large");
  EXPECT_TRUE(trace.fills.empty());
  EXPECT_LT(trace.footers, kFiles / 2);
}

}  // namespace
}  // namespace lacuna::query
