#include "generate/tick_columns.h"

#include <parquet/column_writer.h>
#include <parquet/schema.h>

#include <algorithm>
#include <array>
#include <format>
#include <optional>

namespace lacuna::generate {
namespace {

using parquet::BooleanType;
using parquet::ByteArray;
using parquet::ByteArrayType;
using parquet::DoubleType;
using parquet::FloatType;
using parquet::Int32Type;
using parquet::Int64Type;
using parquet::LogicalType;
using Annotation = std::shared_ptr<const LogicalType>;

constexpr size_t kBatchRows = 1024;
constexpr int64_t kNanosPerDay = 86'400'000'000'000;
constexpr uint64_t kZeroRunRows = 2048;
constexpr auto kSides = std::to_array<std::string_view>({"buy", "sell"});
constexpr auto kVenues =
    std::to_array<std::string_view>({"XNAS", "XNYS", "ARCX", "BATS", "EDGX", "IEXG", "XCHI"});
constexpr auto kConditions =
    std::to_array<std::string_view>({"odd lot", "intermarket sweep", "late report", "cross"});

// Set apart from the named columns' streams, which are their places in the list.
constexpr uint64_t kSecondStream = uint64_t{1} << 32U;

ByteArray Text(std::string_view text) { return ByteArray{text}; }

ByteArray Pick(std::span<const std::string_view> choices, double uniform) {
  // Squaring favours the first.
  return Text(
      choices[static_cast<size_t>(uniform * uniform * static_cast<double>(choices.size()))]);
}

double Dollars(int64_t cents) { return static_cast<double>(cents) / 100; }

// `value` gives a row's value, as an optional if it may be null.
template <typename Type, typename ValueOf>
void WriteChunk(const ValueOf& value, const Market& market, const ChunkRows& rows,
                parquet::ColumnWriter& writer) {
  using Cell = std::optional<typename Type::c_type>;
  std::array<typename Type::c_type, kBatchRows> values;
  std::array<int16_t, kBatchRows> present;
  for (uint64_t done = 0; done < rows.count; done += kBatchRows) {
    const size_t count = std::min<uint64_t>(kBatchRows, rows.count - done);
    // A column that repeats one value writes its first batch over and over.
    for (size_t i = 0, filled = 0; i < count && (done == 0 || !rows.repeat_first); ++i) {
      const Cell cell = value(market, rows.first + (rows.repeat_first ? 0 : done + i));
      present[i] = cell ? 1 : 0;
      if (cell) values[filled++] = *cell;
    }
    static_cast<parquet::TypedColumnWriter<Type>&>(writer).WriteBatch(
        static_cast<int64_t>(count), present.data(), nullptr, values.data());
  }
}

template <typename Type, typename ValueOf>
TickColumn Make(const std::string& name, ValueOf value,
                Annotation annotation = LogicalType::None()) {
  return {parquet::schema::PrimitiveNode::Make(name, parquet::Repetition::OPTIONAL,
                                               std::move(annotation), Type::type_num),
          Type::type_num == parquet::Type::BYTE_ARRAY,
          [value](const Market& market, const ChunkRows& rows, parquet::ColumnWriter& writer) {
            WriteChunk<Type>(value, market, rows, writer);
          }};
}

std::vector<TickColumn> NamedColumns() {
  using M = const Market&;
  const auto half_spread = [](M m, uint64_t row) {
    return 1 + static_cast<int64_t>(m.Bits(4, row) % 3);
  };
  return {
      Make<Int64Type>(
          "ts", [](M m, uint64_t row) { return m.Nanos(row) / 1000; },
          LogicalType::Timestamp(false, LogicalType::TimeUnit::MICROS)),
      Make<ByteArrayType>(
          "symbol", [](M m, uint64_t row) { return Text(m.Symbol(row)); }, LogicalType::String()),
      Make<DoubleType>("price", [](M m, uint64_t row) { return Dollars(m.PriceCents(row)); }),
      Make<Int64Type>("size", [](M m, uint64_t row) { return m.Shares(3, row); }),
      Make<DoubleType>(
          "bid",
          [=](M m, uint64_t row) { return Dollars(m.PriceCents(row) - half_spread(m, row)); }),
      Make<DoubleType>(
          "ask",
          [=](M m, uint64_t row) { return Dollars(m.PriceCents(row) + half_spread(m, row)); }),
      Make<Int32Type>("bid_size", [](M m, uint64_t row) { return m.Shares(6, row); }),
      Make<Int32Type>("ask_size", [](M m, uint64_t row) { return m.Shares(7, row); }),
      Make<ByteArrayType>(
          "side", [](M m, uint64_t row) { return Text(kSides.at(m.Bits(8, row) % 2)); },
          LogicalType::String()),
      Make<ByteArrayType>(
          "venue", [](M m, uint64_t row) { return Pick(kVenues, m.Uniform(9, row)); },
          LogicalType::String()),
      Make<Int64Type>("seq", [](M m, uint64_t row) { return m.Sequence(row); }),
      Make<Int64Type>(
          "exchange_ts",
          [](M m, uint64_t row) {
            return m.Nanos(row) - static_cast<int64_t>(m.Bits(11, row) % 900'000);
          },
          LogicalType::Timestamp(true, LogicalType::TimeUnit::NANOS)),
      Make<BooleanType>("is_auction", [](M m, uint64_t row) { return m.Uniform(12, row) < 0.01; }),
      Make<Int64Type>(
          "notional", [](M m, uint64_t row) { return m.PriceCents(row) * m.Shares(3, row); },
          LogicalType::Decimal(18, 2)),
      Make<Int32Type>(
          "trade_date",
          [](M m, uint64_t row) { return static_cast<int32_t>(m.Nanos(row) / kNanosPerDay); },
          LogicalType::Date()),
      Make<ByteArrayType>(
          "condition",
          [](M m, uint64_t row) -> std::optional<ByteArray> {
            if (m.Uniform(15 + kSecondStream, row) < 0.8) return std::nullopt;
            return Pick(kConditions, m.Uniform(15, row));
          },
          LogicalType::String()),
  };
}

TickColumn NumberedColumn(uint64_t number) {
  using M = const Market&;
  const auto name = [&](std::string_view stem) { return std::format("{}_{}", stem, number); };
  switch (number % 8) {
    case 4:
      return Make<Int32Type>(name("depth"),
                             [=](M m, uint64_t row) { return m.Shares(number, row); });
    case 5:
      // Long runs of true zeros, which a mirror must not take for holes.
      return Make<FloatType>(name("imbalance"), [=](M m, uint64_t row) {
        const bool quiet = m.Uniform(number + kSecondStream, row / kZeroRunRows) < 0.6;
        return quiet ? 0.0F : static_cast<float>(m.Normal(number, row) / 3);
      });
    case 6:
      return Make<Int64Type>(
          name("order_id"),
          [=](M m, uint64_t row) { return static_cast<int64_t>(m.Bits(number, row)); },
          LogicalType::Int(64, false));
    case 7:
      return Make<DoubleType>(name("spread"), [=](M m, uint64_t row) -> std::optional<double> {
        if (m.Uniform(number + kSecondStream, row) < 0.3) return std::nullopt;
        return Dollars(1 + static_cast<int64_t>(m.Bits(number, row) % 25));
      });
    default:
      return Make<DoubleType>(name("signal"),
                              [=](M m, uint64_t row) { return m.Normal(number, row); });
  }
}

}  // namespace

std::vector<TickColumn> TickColumns(uint32_t count) {
  std::vector<TickColumn> columns = NamedColumns();
  while (columns.size() < count) columns.push_back(NumberedColumn(columns.size()));
  columns.resize(count);
  return columns;
}

}  // namespace lacuna::generate
