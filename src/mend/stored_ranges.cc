#include "mend/stored_ranges.h"

#include <algorithm>
#include <array>

#include "base/parallel.h"
#include "mend/calendar.h"

namespace lacuna::mend {
namespace {

using format::Int128;
using Physical = parquet::Type;
using Unit = parquet::LogicalType::TimeUnit;

constexpr size_t kBatchCells = 1024;

Int128 FromBigEndian(std::string_view bytes) {
  constexpr Int128 kTooLarge = ((Int128{1} << 126) - 1) + (Int128{1} << 126);
  if (bytes.empty()) return kTooLarge;
  Int128 number = static_cast<signed char>(bytes.front()) < 0 ? -1 : 0;
  for (const char byte : bytes) {
    if ((number >> 119) != 0 && (number >> 119) != -1) return kTooLarge;
    number = (number * 256) + static_cast<unsigned char>(byte);
  }
  return number;
}

void Widen(IntegerRange& range, Int128 min, Int128 max) {
  range = {std::min(range.min, min), std::max(range.max, max)};
}

template <typename Type>
IntegerRange ReadRange(parquet::TypedColumnReader<Type>& reader) {
  using Value = Type::c_type;
  IntegerRange range;
  std::array<int16_t, kBatchCells> definitions{};
  std::array<int16_t, kBatchCells> repetitions{};
  std::array<Value, kBatchCells> values{};
  for (int64_t count = 0; reader.ReadBatch(kBatchCells, definitions.data(), repetitions.data(),
                                           values.data(), &count) > 0;) {
    const auto batch = std::span(values).first(static_cast<size_t>(count));
    if constexpr (std::is_integral_v<Value>) {
      Value min = 0;
      Value max = 0;
      for (const Value value : batch) {
        min = std::min(min, value);
        max = std::max(max, value);
      }
      Widen(range, min, max);
    } else {
      for (const Value& value : batch) {
        const Int128 number = FromBigEndian(ViewOf(value, *reader.descr()));
        Widen(range, number, number);
      }
    }
  }
  return range;
}

bool StatesAllowedValues(const parquet::ColumnChunkMetaData& chunk,
                         const parquet::ColumnDescriptor& leaf, const IntegerRange& allowed) {
  const auto known = chunk.statistics();
  if (!known || !known->HasMinMax()) return false;
  IntegerRange range;
  for (const std::string& end : {known->EncodeMin(), known->EncodeMax()})
    Widen(range, StoredInteger(leaf, end), StoredInteger(leaf, end));
  return allowed.Holds(range);
}

}  // namespace

IntegerRange RangeOfDigits(int digits) {
  Int128 limit = 1;
  for (int i = 0; i < digits; ++i) limit *= 10;
  return {1 - limit, limit - 1};
}

std::optional<IntegerRange> AllowedRange(const parquet::ColumnDescriptor& leaf) {
  const parquet::LogicalType& logical = *leaf.logical_type();
  if (logical.is_decimal() && leaf.type_precision() <= kDigitsMax)
    return RangeOfDigits(leaf.type_precision());
  if (logical.is_time()) {  // SQL has the time 24:00:00.
    const Unit::unit unit = static_cast<const parquet::TimeLogicalType&>(logical).time_unit();
    if (unit == Unit::MILLIS) return IntegerRange{0, kDayMicros / 1000};
    return IntegerRange{0, Int128{kDayMicros} * (unit == Unit::NANOS ? 1000 : 1)};
  }
  if (!logical.is_int()) return std::nullopt;
  const auto& integer = static_cast<const parquet::IntLogicalType&>(logical);
  if (integer.bit_width() >= 32) return std::nullopt;
  const Int128 count = Int128{1} << integer.bit_width();
  const Int128 min = integer.is_signed() ? -count / 2 : 0;
  return IntegerRange{min, min + count - 1};
}

Int128 StoredInteger(const parquet::ColumnDescriptor& leaf, std::string_view bytes) {
  if (leaf.physical_type() == Physical::INT32) return Load<int32_t>(bytes);
  return leaf.physical_type() == Physical::INT64 ? Load<int64_t>(bytes) : FromBigEndian(bytes);
}

std::vector<IntegerRange> FindStoredRanges(const Input& input, const RangeSearch& search) {
  struct Chunk {
    int row_group = 0;
    int leaf = 0;
    IntegerRange range;
  };
  const parquet::FileMetaData& file = input.metadata();
  std::vector<Chunk> chunks;
  for (int leaf = 0; leaf < file.num_columns(); ++leaf) {
    const std::optional<IntegerRange> allowed = AllowedRange(input.leaf(leaf));
    for (int i = 0; allowed && i < file.num_row_groups(); ++i) {
      const auto group = file.RowGroup(i);
      const bool is_vouched_for =
          search.trusts_statistics &&
          StatesAllowedValues(*group->ColumnChunk(leaf), input.leaf(leaf), *allowed);
      if (group->num_rows() > 0 && !is_vouched_for) chunks.push_back({i, leaf});
    }
  }
  const Status read = ParallelFor(chunks.size(), search.threads_max, [&](size_t i) {
    return Catch([&, &chunk = chunks[i]] {
      const auto reader = input.Column(chunk.row_group, chunk.leaf);
      chunk.range = WithPhysicalType(reader->type(), [&]<typename Type>(Type) {
        return ReadRange(static_cast<parquet::TypedColumnReader<Type>&>(*reader));
      });
      return Status();
    });
  });
  if (!read.ok()) throw Failure(read.error());
  std::vector<IntegerRange> ranges(file.num_columns());
  for (const Chunk& chunk : chunks) Widen(ranges[chunk.leaf], chunk.range.min, chunk.range.max);
  return ranges;
}

}  // namespace lacuna::mend
