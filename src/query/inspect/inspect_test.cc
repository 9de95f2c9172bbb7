#include "query/inspect/inspect.h"

#include <gtest/gtest.h>

#include <limits>

#include "base/result_testing.h"
#include "base/scratch_testing.h"
#include "duckdb.hpp"
#include "query/inspect/compare.h"
#include "query/inspect/rewrite.h"

namespace lacuna::query {
namespace {

using format::Bounds;
using format::Int128;

Bounds Between(format::Value min, format::Value max) {
  return {std::move(min), std::move(max), false, false, true};
}

class InspectTest : public testing::Test {
 protected:
  std::string Write(const std::string& select, const std::string& options = "") {
    const auto result = connection_.Query(
        std::format("COPY ({}) TO '{}' (FORMAT parquet {})", select, path_.string(), options));
    EXPECT_FALSE(result->HasError()) << result->GetError();
    return *PosixFileSystem().ReadFile(path_);
  }

  static format::FileFacts Facts(const std::string& bytes, size_t threads = 1) {
    return *InspectFile(format::ByteSource::Of(bytes), threads);
  }

  ScratchDirectory scratch_;
  Path path_ = scratch_.path() / "file.parquet";
  duckdb::DuckDB database_;
  duckdb::Connection connection_{database_};
};

TEST_F(InspectTest, BoundsAreInTheFormatsUnits) {
  const format::FileFacts facts = Facts(Write(R"(FROM (VALUES
      (18446744073709551615::UBIGINT, -1.25::DECIMAL(38,2), DATE '1969-12-31',
       TIMESTAMP '1970-01-01 00:00:01', TIMESTAMP_NS '1970-01-01 00:00:00.000000007',
       TIME '00:00:02', 'é', true),
      (1, 3, '1970-01-03', '1970-01-01', '1970-01-01', '00:00:00', 'z', false)))"));
  const std::vector<Bounds> expected = {
      Between(Int128{1}, Int128{std::numeric_limits<uint64_t>::max()}),
      Between(Int128{-125}, Int128{300}),
      Between(Int128{-1}, Int128{2}),
      Between(Int128{0}, Int128{1'000'000'000}),
      Between(Int128{0}, Int128{7}),
      Between(Int128{0}, Int128{2'000'000'000}),
      Between("z", "é"),
      Between(Int128{0}, Int128{1})};
  EXPECT_EQ(facts.bounds.front(), expected);
}

TEST_F(InspectTest, ADictionarysLateEntriesCountInEachRowGroupThatHasThem) {
  const format::FileFacts facts = Facts(Write(
      R"(SELECT CASE i % 8192 WHEN 5000 THEN -(i // 8192) WHEN 8000 THEN 9.5 ELSE 1 + i % 3 END::DOUBLE,
                CASE i WHEN 7000 THEN NULL WHEN 16000 THEN 'z' ELSE 'a' END
         FROM range(16384) t(i))",
      ", ROW_GROUP_SIZE 8192"));
  Bounds with_null = Between("a", "a");
  with_null.may_have_null = true;
  const std::vector<std::vector<Bounds>> expected = {{Between(0.0, 9.5), with_null},
                                                     {Between(-1.0, 9.5), Between("a", "z")}};
  EXPECT_EQ(facts.bounds, expected);
  EXPECT_TRUE(facts.whole_columns.empty());
}

TEST_F(InspectTest, ComparisonSeesOneBitAnywhere) {
  const std::vector<std::pair<std::string, std::string>> pairs = {
      {"0.0::DOUBLE", "-(0.0::DOUBLE)"},
      {"'nan'::DOUBLE", "-('nan'::DOUBLE)"},
      {"0::BIGINT", "NULL::BIGINT"},
      {"i * 1000003", "i * 1000003 + 1"},
      {"''", "NULL::VARCHAR"},
      {"{'a': NULL::INT}", "NULL::STRUCT(a INT)"},
      {"'a text that is not inlined'", "'a text that is not inlineD'"},
      {"[[1], [2, 3]]", "[[1, 2], [3]]"},
      {"[]::INT[]", "NULL::INT[]"},
      {"{'a': 1, 'b': [2]}", "{'a': 1, 'b': [3]}"},
      {"MAP {'k': 1}", "MAP {'k': 2}"}};
  for (const auto& [usual, odd] : pairs) {
    const auto file = [&](const std::string& one, const std::string& options) {
      return Write(std::format("SELECT i, if(i = 4999, {}, {}) FROM range(5000) t(i)", one, usual),
                   ", ROW_GROUP_SIZE 2048, DICTIONARY_SIZE_LIMIT 0" + options);
    };
    const std::string bytes = file(usual, "");
    const format::ByteSource source = format::ByteSource::Of(bytes);
    const format::FileFacts facts = Facts(bytes);
    const format::SealedFile sealed{source, *format::Seal(source, facts)};
    std::vector<bool> changed(sealed.footer->chunk_count());
    changed.back() = true;
    const auto alike = [&](const std::string& other) {
      return *CompareFiles(sealed, facts, format::ByteSource::Of(other), changed, 2);
    };
    EXPECT_TRUE(alike(file(usual, ", CODEC zstd"))) << usual;
    EXPECT_FALSE(alike(file(odd, ""))) << odd;
  }
}

TEST_F(InspectTest, NanAndNullAreFlagsAndNeverEnds) {
  const format::FileFacts facts = Facts(Write(R"(FROM (VALUES
      ('nan'::DOUBLE, 'nan'::FLOAT, NULL::INT, [1]), (2, 'nan', NULL, NULL), (NULL, 'nan', NULL, [])))"));
  const std::vector<Bounds> expected = {{2.0, 2.0, true, true, true},
                                        {{}, {}, false, true, false},
                                        Bounds::AllNull(),
                                        {{}, {}, true, false, true}};
  EXPECT_EQ(facts.bounds.front(), expected);
}

TEST_F(InspectTest, ThreadsShareALargeFileByRowGroupAndColumn) {
  std::string select = "SELECT range AS c0";
  for (int i = 1; i < 20; ++i) select += std::format(", range + {0} AS c{0}", i);
  const format::FileFacts facts =
      Facts(Write(select + " FROM range(204800)", ", ROW_GROUP_SIZE 20480"), 4);
  ASSERT_EQ(facts.bounds.size(), 10U);
  for (size_t group = 0; group < 10; ++group) {
    for (size_t column = 0; column < 20; ++column) {
      const Int128 first = (group * 20480) + column;
      EXPECT_EQ(facts.bounds[group][column], Between(first, first + 20479));
    }
  }
}

TEST_F(InspectTest, DamageInAnyPageMakesTheFileUnreadable) {
  std::string bytes = Write("SELECT hash(range) FROM range(10000)", ", COMPRESSION gzip");
  bytes.replace(4, 64, 64, '\xff');
  const auto facts = InspectFile(format::ByteSource::Of(bytes), 1);
  ASSERT_FALSE(facts.ok());
  EXPECT_EQ(facts.error().reason, Reason::kUnreadable);
}

TEST_F(InspectTest, ARewrittenFileHasTheColumnsAskedFor) {
  const std::string bytes = Write("SELECT 7::INT, TIMESTAMPTZ '1970-01-01 00:00:01Z', 'secret'");
  const format::ByteSource input = format::ByteSource::Of(bytes);
  const std::vector<format::ExportColumn> columns = {
      {"when", "TIMESTAMPTZ_NS", 1},
      {"it's", "BIGINT", 0},
      {"day", "DATE", std::nullopt, "1970-01-05"},
      {"later", "STRUCT(a TIMESTAMP_NS, b TIMESTAMPTZ_NS[])"}};
  const Path output = scratch_.path() / "it's [out].parquet";
  ASSERT_OK(RewriteFile(&input, columns,
                        *PosixFileSystem().Open(output, OpenMode::kReplace).value(), ""));

  const format::FileFacts facts = Facts(*PosixFileSystem().ReadFile(output));
  ASSERT_EQ(facts.columns.size(), columns.size());
  for (size_t i = 0; i < columns.size(); ++i) {
    EXPECT_EQ(facts.columns[i].name, columns[i].name);
    EXPECT_EQ(facts.columns[i].type, columns[i].type);
  }
  const std::vector<Bounds> expected = {Between(Int128{1'000'000'000}, Int128{1'000'000'000}),
                                        Between(Int128{7}, Int128{7}),
                                        Between(Int128{4}, Int128{4}), Bounds::AllNull()};
  EXPECT_EQ(facts.bounds.front(), expected);
}

}  // namespace
}  // namespace lacuna::query
