#include "host/output/encoder.h"

#include <arrow/array.h>
#include <arrow/io/memory.h>
#include <arrow/ipc/reader.h>
#include <arrow/json/from_string.h>
#include <arrow/record_batch.h>
#include <arrow/table.h>
#include <gmock/gmock.h>

#include <numeric>
#include <string>
#include <vector>

#include "base/result_testing.h"
#include "host/output/cell.h"

namespace lacuna::host {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::StartsWith;
using Type = std::shared_ptr<arrow::DataType>;

std::shared_ptr<arrow::Array> ArrayOf(const Type& type, const std::string& json) {
  return arrow::json::ArrayFromJSONString(type, json).ValueOrDie();
}

std::string Print(const arrow::Array& array, CellStyle style) {
  const CellPrinter printer = *MakeCellPrinter(array, style);
  std::string text;
  for (int64_t row = 0; row < array.length(); ++row) {
    if (row > 0) text += '|';
    printer(row, text);
  }
  return text;
}

std::string Bare(const Type& type, const std::string& json) {
  return Print(*ArrayOf(type, json), CellStyle::kBare);
}

// Encodes the array `batches` times, and returns the pieces.
std::vector<std::string> Encode(std::string_view format, const std::shared_ptr<arrow::Array>& array,
                                int batches = 1, const EncoderOptions& options = {}) {
  const Answer answer{
      arrow::schema({arrow::field("x", array->type())}), {{"t", "t@1-ab"}}, Json::object()};
  std::vector<std::string> pieces;
  const auto encoder = *(*FindFormat(format))->open(answer, options, [&](auto parts) {
    pieces.emplace_back();
    for (const std::string_view part : parts) pieces.back() += part;
    return Status();
  });
  for (int i = 0; i < batches; ++i) {
    EXPECT_OK(encoder->Write(*arrow::RecordBatch::Make(answer.schema, array->length(), {array})));
  }
  EXPECT_OK(encoder->Finish({{"seconds", 0.5}, {"bytes_fetched", 0}}));
  return pieces;
}

std::string Join(const std::vector<std::string>& pieces) {
  return std::accumulate(pieces.begin(), pieces.end(), std::string());
}

arrow::Result<std::shared_ptr<arrow::Table>> ReadStream(std::string bytes) {
  ARROW_ASSIGN_OR_RAISE(
      const auto reader,
      arrow::ipc::RecordBatchStreamReader::Open(
          std::make_shared<arrow::io::BufferReader>(arrow::Buffer::FromString(std::move(bytes)))));
  return reader->ToTable();
}

TEST(Cell, TimestampsKeepEveryDigitOnBothSidesOf1970) {
  EXPECT_EQ(Bare(arrow::timestamp(arrow::TimeUnit::NANO), "[1, -1, 9223372036854775807]"),
            "1970-01-01T00:00:00.000000001|1969-12-31T23:59:59.999999999|infinity");
  EXPECT_EQ(Bare(arrow::timestamp(arrow::TimeUnit::MICRO), "[9223372036854775806]"),
            "294247-01-10T04:00:54.775806");
  EXPECT_EQ(Bare(arrow::date32(), "[-719529, 11016, -2147483647]"),
            "-0001-12-31|2000-02-29|-infinity");
}

TEST(Cell, ZonedTimestampsFollowSummerTime) {
  EXPECT_EQ(Bare(arrow::timestamp(arrow::TimeUnit::SECOND, "America/New_York"),
                 R"(["2027-01-05T14:30:00Z", "2027-07-05T13:30:00Z"])"),
            "2027-01-05T09:30:00-05:00|2027-07-05T09:30:00-04:00");
}

TEST(Cell, RealsAreShortestAndStayReal) {
  const auto array = ArrayOf(arrow::float64(), "[0.1, 3, -0.0, 1e300, NaN, -Inf, null]");
  EXPECT_EQ(Print(*array, CellStyle::kJson), R"(0.1|3.0|-0.0|1e+300|"NaN"|"-Infinity"|null)");
  EXPECT_EQ(Bare(arrow::float32(), "[0.1]"), "0.1");
}

TEST(Cell, NestedValuesAreJsonAtAnyOffset) {
  const Type type = arrow::struct_({arrow::field("a\"", arrow::list(arrow::utf8())),
                                    arrow::field("m", arrow::map(arrow::int8(), arrow::binary()))});
  const auto array = ArrayOf(type, R"([[["x"], []], [["\n", null], [[1, "hi"]]], null])");
  EXPECT_EQ(Print(*array->Slice(1), CellStyle::kJson),
            R"({"a\"":["\u000a",null],"m":[{"key":1,"value":"aGk="}]}|null)");
}

TEST(Cell, IntervalsKeepTheirThreeParts) {
  EXPECT_EQ(Bare(arrow::month_day_nano_interval(), "[[14, -2, -90000000000001]]"),
            "14 months -2 days -25:00:00.000000001");
}

TEST(Csv, WritesNoBlankLine) {
  EXPECT_EQ(Join(Encode("csv", ArrayOf(arrow::int64(), "[null, 1]"))), "x\n\"\"\n1\n");
  EXPECT_EQ(Join(Encode("csv", ArrayOf(arrow::utf8(), R"(["", "a,\"b\"\n", "c"])"))),
            "x\n\"\"\n\"a,\"\"b\"\"\n\"\nc\n");
}

TEST(Arrow, AStreamCutAfterAnyPieceIsAnError) {
  const std::vector<std::string> pieces = Encode("arrow", ArrayOf(arrow::int64(), "[1, 2]"), 3);
  ASSERT_EQ(pieces.size(), 4);
  std::string stream;
  for (const std::string& piece : pieces) {
    EXPECT_FALSE(ReadStream(stream).ok()) << "after " << stream.size() << " bytes";
    stream += piece;
  }
  EXPECT_EQ(ReadStream(stream).ValueOrDie()->num_rows(), 6);
}

TEST(Encoders, TextComesInBoundedPiecesThatEndAtRows) {
  const auto array = ArrayOf(arrow::utf8(), "[\"" + std::string(1000, 'a') + "\"]");
  for (const char* format : {"csv", "json", "table"}) {
    const std::vector<std::string> pieces = Encode(format, array, 3000);
    EXPECT_GT(pieces.size(), 5) << format;
    for (const std::string& piece : pieces) {
      EXPECT_LT(piece.size(), 600'000) << format;
      EXPECT_THAT(piece.back(), ::testing::AnyOf('\n', ']')) << format;
    }
  }
}

TEST(Table, ShowsEscapesAsTextAndSaysWhatItLeavesOut) {
  const std::string text = Join(Encode(
      "table", ArrayOf(arrow::utf8(), R"(["\u001b[2J", null, "hidden"])"), 1, {.rows_max = 2}));
  EXPECT_THAT(text, StartsWith("x\n-------\n\\x1b[2J\nNULL\n\n3 rows"));
  EXPECT_THAT(text, HasSubstr("Showing the first 2"));
  EXPECT_THAT(text, HasSubstr("t@1-ab"));
  EXPECT_THAT(text, Not(HasSubstr("hidden")));
}

}  // namespace
}  // namespace lacuna::host
