#include "mend/sorted_dictionary.h"

#include <arrow/array.h>
#include <arrow/builder.h>
#include <arrow/memory_pool.h>

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

namespace lacuna::mend {
namespace {

constexpr int64_t kBatchCells = 4096;
// These bound a publisher's memory for each thread, and a host's for a lookup.
constexpr int64_t kCellsMax = int64_t{1} << 22;
constexpr size_t kEntryBytesMax = size_t{16} << 20;

// A chunk's cells, with a number for each different value.
struct Numbered {
  std::vector<int16_t> definitions;
  std::vector<int32_t> numbers;  // by cell; 0 for a null
  std::deque<std::string> entries;
  size_t entry_bytes = 0;
};

// If `values` values were drawn evenly from as many as half of `cells`, about values² / cells would
// repeat an earlier one. This asks for half of that, so ids are given up after one batch.
bool RepeatsTooSeldom(int64_t values, int64_t entries, int64_t cells) {
  return entries * 2 > cells || (values - entries) * 4 * cells < values * values;
}

std::optional<Numbered> Read(const Input& input, int row_group, int leaf, int64_t cells) {
  const auto reader =
      std::static_pointer_cast<parquet::ByteArrayReader>(input.Column(row_group, leaf));
  const int16_t defined = input.leaf(leaf).max_definition_level();
  Numbered chunk;
  boost::unordered_flat_map<std::string_view, int32_t> known;
  std::vector<int16_t> definitions(kBatchCells);
  std::vector<parquet::ByteArray> values(kBatchCells);
  for (int64_t all_values = 0;;) {
    int64_t value_count = 0;
    const int64_t count =
        reader->ReadBatch(kBatchCells, definitions.data(), nullptr, values.data(), &value_count);
    if (count == 0) break;
    if (std::count(definitions.begin(), definitions.begin() + count, defined) != value_count)
      throw parquet::ParquetException("a page has too few values");
    const parquet::ByteArray* value = values.data();
    for (int64_t cell = 0; cell < count; ++cell) {
      chunk.definitions.push_back(definitions[cell]);
      int32_t& number = chunk.numbers.emplace_back();
      if (definitions[cell] != defined) continue;
      const std::string_view text = ViewOf(*value++, input.leaf(leaf));
      auto entry = known.find(text);
      if (entry == known.end()) {
        chunk.entry_bytes += text.size();
        if (chunk.entry_bytes > kEntryBytesMax) return std::nullopt;
        entry = known.emplace(chunk.entries.emplace_back(text), known.size()).first;
      }
      number = entry->second;
    }
    all_values += value_count;
    const bool has_sample = std::ssize(chunk.numbers) >= kBatchCells;
    if (std::ssize(chunk.numbers) > cells ||
        (has_sample && RepeatsTooSeldom(all_values, std::ssize(known), cells))) {
      return std::nullopt;
    }
  }
  if (std::ssize(chunk.numbers) != cells || chunk.entries.empty()) return std::nullopt;
  return chunk;
}

// Arrow's writer keeps the order of such an array's dictionary.
std::shared_ptr<arrow::Array> Sorted(const Numbered& chunk, int16_t defined) {
  // Most comparisons end at the first sixteen bytes, as one number.
  std::vector<std::tuple<boost::uint128_type, std::string_view, int32_t>> entries;
  entries.reserve(chunk.entries.size());
  for (const std::string& entry : chunk.entries) {
    boost::uint128_type start = 0;
    for (size_t i = 0; i < sizeof start; ++i)
      start = (start << 8) | (i < entry.size() ? static_cast<uint8_t>(entry[i]) : 0U);
    entries.emplace_back(start, entry, entries.size());
  }
  std::ranges::sort(entries);
  std::vector<int32_t> places(entries.size());
  arrow::BinaryBuilder dictionary(arrow::system_memory_pool());
  for (int32_t place = 0; const auto& [start, entry, number] : entries) {
    places[number] = place++;
    PARQUET_THROW_NOT_OK(dictionary.Append(entry));
  }
  arrow::Int32Builder indices(arrow::system_memory_pool());
  PARQUET_THROW_NOT_OK(indices.Reserve(std::ssize(chunk.numbers)));
  for (size_t cell = 0; cell < chunk.numbers.size(); ++cell) {
    if (chunk.definitions[cell] == defined) {
      indices.UnsafeAppend(places[chunk.numbers[cell]]);
    } else {
      indices.UnsafeAppendNull();
    }
  }
  PARQUET_ASSIGN_OR_THROW(const auto index_array, indices.Finish());
  PARQUET_ASSIGN_OR_THROW(const auto entry_array, dictionary.Finish());
  return std::make_shared<arrow::DictionaryArray>(
      arrow::dictionary(arrow::int32(), arrow::binary()), index_array, entry_array);
}

}  // namespace

std::optional<SortedDictionary> SortedDictionary::Of(const Input& input, int row_group, int leaf,
                                                     int64_t cells) {
  const int16_t defined = input.leaf(leaf).max_definition_level();
  if (defined > 1 || input.leaf(leaf).max_repetition_level() > 0 || cells > kCellsMax) return {};
  std::optional<Numbered> chunk = Read(input, row_group, leaf, cells);
  if (!chunk) return std::nullopt;
  SortedDictionary sorted;
  sorted.defined_ = defined;
  sorted.values_ = Sorted(*chunk, defined);
  sorted.definitions_ = std::move(chunk->definitions);
  return sorted;
}

EncodedChunk SortedDictionary::Encode(arrow::Compression::type codec, int64_t page_rows) const {
  parquet::WriterProperties::Builder builder;
  builder.disable_statistics()->set_size_statistics_level(parquet::SizeStatisticsLevel::None);
  builder.max_rows_per_page(page_rows)->write_batch_size(kBatchCells);
  builder.dictionary_pagesize_limit(INT32_MAX);
  builder.compression(codec)->memory_pool(arrow::system_memory_pool());
  const parquet::ColumnDescriptor written(
      parquet::schema::PrimitiveNode::Make(
          "leaf", defined_ == 1 ? parquet::Repetition::OPTIONAL : parquet::Repetition::REQUIRED,
          parquet::Type::BYTE_ARRAY),
      defined_, 0);
  ChunkWriter writer(written, builder.build());
  const auto properties = parquet::default_arrow_writer_properties();
  parquet::ArrowWriteContext context(arrow::system_memory_pool(), properties.get());
  PARQUET_THROW_NOT_OK(writer.As<parquet::ByteArrayType>().WriteArrow(
      definitions_.data(), nullptr, values_->length(), *values_, &context, defined_ == 1));
  return std::move(writer).Finish();
}

}  // namespace lacuna::mend
