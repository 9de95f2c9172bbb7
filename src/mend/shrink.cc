#include "mend/shrink.h"

#include <algorithm>
#include <bitset>
#include <type_traits>
#include <vector>

#include "base/hash.h"
#include "format/parquet/chunk_ranges.h"

namespace lacuna::mend {
namespace {

using parquet::Encoding;

constexpr int64_t kBatchCells = 4096;  // The first batch is the sample.
// A lookup skips whole pages unread, and decodes up to its row in the last.
constexpr int64_t kPageRows = 8192;
constexpr int64_t kDictionaryBytesMax = int64_t{4} << 20;
// Below this, the engine computes and groups once for each entry, and not for each row.
constexpr int64_t kWorkingEntriesMax = 20000;

constexpr uint32_t kDictionaryEncodings =
    (1U << Encoding::PLAIN_DICTIONARY) | (1U << Encoding::RLE_DICTIONARY);
constexpr uint32_t kDeltaEncoding = 1U << Encoding::DELTA_BINARY_PACKED;

// BYTE_STREAM_SPLIT is not among them, since Spark's reader refuses it.
struct Form {
  bool is_dictionary = false;  // or else differences
  bool is_compressed = false;
};

// A chunk as its page headers describe it.
struct Survey {
  format::PageTotals pages;
  uint64_t bytes = 0;
  int64_t cells = 0;
  bool is_integer = false;

  // The publisher pays by the cell, and gains by the byte.
  uint64_t bytes_to_beat() const {
    return bytes - std::min(std::max(static_cast<uint64_t>(cells) * 2, bytes / 4), bytes);
  }
  bool IsAllDictionary() const { return (pages.encodings & ~kDictionaryEncodings) == 0; }
  bool HasRepeats() const { return pages.dictionary_entries * 2 <= cells; }
  // zstd may take the place only of a codec that already costs the reader time.
  bool IsPacked() const { return bytes <= pages.uncompressed_bytes / 8 * 7; }
  // All that Shrink makes is of this kind, so a second pass changes nothing.
  bool IsSettled() const {
    if (!IsAllDictionary()) return (pages.encodings & kDeltaEncoding) != 0;
    return !is_integer || (HasRepeats() && pages.dictionary_entries < kWorkingEntriesMax);
  }
};

format::PageTotals TotalsOf(const format::ByteSource& bytes) {
  const Result<format::PageTotals> totals = format::SumPages(bytes);
  if (!totals.ok()) throw Failure(totals.error());
  return *totals;
}

std::shared_ptr<parquet::WriterProperties> PropertiesOf(const Form& form) {
  parquet::WriterProperties::Builder builder;
  builder.disable_statistics()->set_size_statistics_level(parquet::SizeStatisticsLevel::None);
  // No index is written, but this makes pages start with rows.
  builder.enable_write_page_index();
  builder.max_rows_per_page(kPageRows)->write_batch_size(kBatchCells);
  builder.dictionary_pagesize_limit(kDictionaryBytesMax);
  if (!form.is_dictionary) builder.disable_dictionary();
  if (form.is_compressed) builder.compression(arrow::Compression::ZSTD);
  return builder.build();
}

// Reads a chunk in batches, and writes it in another form.
template <typename Type>
class Transcoder {
 public:
  Transcoder(const Input& input, int row_group, int leaf)
      : reader_(std::static_pointer_cast<parquet::TypedColumnReader<Type>>(
            input.Column(row_group, leaf))),
        leaf_(parquet::schema::PrimitiveNode::Make("leaf", parquet::Repetition::OPTIONAL,
                                                   Written::type_num, parquet::ConvertedType::NONE,
                                                   input.leaf(leaf).type_length()),
              input.leaf(leaf).max_definition_level(), input.leaf(leaf).max_repetition_level()) {
    ReadBatch();
  }

  // Whether a quarter of the sample's values repeat an earlier one.
  bool SampleRepeats() const {
    std::bitset<kBatchCells * 16> seen;
    for (int64_t i = 0; i < value_count_; ++i)
      seen.set(FastHash(ViewOf(values_[i], leaf_)) % seen.size());
    return static_cast<int64_t>(seen.count()) * 4 <= value_count_ * 3;
  }

  // The size of that many cells, if all were like the sample.
  uint64_t Estimate(const Form& form, int64_t cells) const {
    ChunkWriter writer(leaf_, PropertiesOf(form), !form.is_dictionary);
    WriteBatch(writer);
    return std::move(writer).Finish().bytes.size() * static_cast<uint64_t>(cells) /
           static_cast<uint64_t>(std::max<int64_t>(cell_count_, 1));
  }

  std::optional<EncodedChunk> Encode(const Form& form, const Survey& before) && {
    ChunkWriter writer(leaf_, PropertiesOf(form), !form.is_dictionary);
    const auto& column = writer.As<Written>();
    Survey after = before;
    for (after.cells = 0; cell_count_ > 0; ReadBatch()) {
      WriteBatch(writer);
      after.cells += cell_count_;
      const int64_t bytes =
          column.total_compressed_bytes() + column.total_compressed_bytes_written();
      if (static_cast<uint64_t>(bytes) > before.bytes_to_beat()) return std::nullopt;
    }
    EncodedChunk chunk = std::move(writer).Finish();
    after.pages = TotalsOf(format::ByteSource::Of(chunk.bytes));
    const bool pays = chunk.bytes.size() <= before.bytes_to_beat() && after.HasRepeats();
    if (!pays || !after.IsSettled() || after.cells != before.cells) return std::nullopt;
    return chunk;
  }

 private:
  using Value = Type::c_type;
  // Floats go as their bits, since Arrow's dictionary takes all NaNs for one value.
  using Written = std::conditional_t<
      std::is_same_v<Value, float>, parquet::Int32Type,
      std::conditional_t<std::is_same_v<Value, double>, parquet::Int64Type, Type>>;

  void ReadBatch() {
    cell_count_ = reader_->ReadBatch(kBatchCells, definitions_.data(), repetitions_.data(),
                                     values_.data(), &value_count_);
    if (std::count(definitions_.begin(), definitions_.begin() + cell_count_,
                   leaf_.max_definition_level()) != value_count_) {
      throw parquet::ParquetException("a page has too few values");
    }
  }

  void WriteBatch(ChunkWriter& writer) const {
    writer.As<Written>().WriteBatch(cell_count_, definitions_.data(), repetitions_.data(),
                                    reinterpret_cast<const Written::c_type*>(values_.data()));
  }

  const std::shared_ptr<parquet::TypedColumnReader<Type>> reader_;
  const parquet::ColumnDescriptor leaf_;
  std::vector<int16_t> definitions_ = std::vector<int16_t>(kBatchCells);
  std::vector<int16_t> repetitions_ = std::vector<int16_t>(kBatchCells);
  std::vector<Value> values_ = std::vector<Value>(kBatchCells);
  int64_t cell_count_ = 0;
  int64_t value_count_ = 0;
};

struct Estimated {
  Form form;
  uint64_t bytes = 0;
};

// The forms that are worth a try, the smallest first.
template <typename Type>
std::vector<Estimated> FormsFor(const Survey& chunk, const Transcoder<Type>& sample) {
  std::vector<Estimated> forms;
  const auto estimate = [&](const Form& form) {
    return Estimated{form, sample.Estimate(form, chunk.cells)};
  };
  if (!chunk.IsAllDictionary() && sample.SampleRepeats())
    forms.push_back(estimate({.is_dictionary = true, .is_compressed = chunk.IsPacked()}));
  if (chunk.is_integer) {
    const Estimated bare = estimate({});
    const Estimated packed = chunk.IsPacked() ? estimate({.is_compressed = true}) : bare;
    forms.push_back(packed.bytes <= bare.bytes / 4 * 3 ? packed : bare);
  }
  std::erase_if(forms, [&](const Estimated& each) { return each.bytes > chunk.bytes_to_beat(); });
  std::ranges::stable_sort(forms, {}, &Estimated::bytes);
  return forms;
}

template <typename Type>
std::optional<EncodedChunk> ShrinkAs(const Input& input, int row_group, int leaf,
                                     const Survey& chunk) {
  std::optional<Transcoder<Type>> transcoder(std::in_place, input, row_group, leaf);
  for (const Estimated& each : FormsFor(chunk, *transcoder)) {
    if (!transcoder) transcoder.emplace(input, row_group, leaf);
    if (auto encoded = std::move(*transcoder).Encode(each.form, chunk)) return encoded;
    transcoder.reset();
  }
  return std::nullopt;
}

}  // namespace

std::optional<EncodedChunk> Shrink(const Input& input, int row_group, int leaf,
                                   const format::ByteSource& bytes) {
  if (bytes.size < kShrinkBytesMin || bytes.size > kShrinkBytesMax) return std::nullopt;
  const parquet::Type::type type = input.leaf(leaf).physical_type();
  const auto stated = input.metadata().RowGroup(row_group)->ColumnChunk(leaf);
  const Survey chunk{TotalsOf(bytes), bytes.size, stated->num_values(),
                     type == parquet::Type::INT32 || type == parquet::Type::INT64};
  if (chunk.IsSettled() || chunk.bytes_to_beat() == 0) return std::nullopt;
  // A sample costs a whole page of zstd. What that could not pack is noise, and what it has packed
  // into four bytes a cell seldom halves again.
  if (stated->compression() == arrow::Compression::ZSTD && chunk.pages.dictionary_entries == 0 &&
      (!chunk.IsPacked() || chunk.bytes / 4 < static_cast<uint64_t>(chunk.cells))) {
    return std::nullopt;
  }
  return WithPhysicalType(type, [&]<typename Type>(Type) -> std::optional<EncodedChunk> {
    if constexpr (std::is_same_v<Type, parquet::BooleanType>) {
      return std::nullopt;
    } else {
      return ShrinkAs<Type>(input, row_group, leaf, chunk);
    }
  });
}

}  // namespace lacuna::mend
