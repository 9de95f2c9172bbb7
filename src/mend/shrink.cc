#include "mend/shrink.h"

#include <arrow/memory_pool.h>

#include <algorithm>
#include <bitset>
#include <map>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/hash.h"
#include "format/parquet/chunk_ranges.h"
#include "mend/costs.h"
#include "mend/sorted_dictionary.h"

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
constexpr uint32_t kOwnEncodings =
    (1U << Encoding::DELTA_BINARY_PACKED) | (1U << Encoding::BYTE_STREAM_SPLIT);

// The publisher pays by the cell, so a new form must save hosts this much on each.
constexpr uint64_t kCellSavingPicosMin = 6000;

struct Form {
  Encoding::type encoding = Encoding::PLAIN;
  bool is_compressed = false;

  bool is_dictionary() const { return encoding == Encoding::RLE_DICTIONARY; }
  arrow::Compression::type codec() const {
    return is_compressed ? arrow::Compression::ZSTD : arrow::Compression::UNCOMPRESSED;
  }
};

constexpr Form kBareDifferences{Encoding::DELTA_BINARY_PACKED, false};
constexpr Form kPackedDifferences{Encoding::DELTA_BINARY_PACKED, true};
constexpr Form kSplit{Encoding::BYTE_STREAM_SPLIT, true};
constexpr Form kUnsplit{Encoding::PLAIN, true};

uint64_t PicosPerByte(arrow::Compression::type codec) {
  switch (codec) {
    case arrow::Compression::UNCOMPRESSED:
      return 0;
    case arrow::Compression::ZSTD:
      return kZstdPicos;
    case arrow::Compression::GZIP:
    case arrow::Compression::BROTLI:
      return kGzipPicos;
    default:
      return kSnappyPicos;
  }
}

// A chunk as its page headers describe it.
struct Survey {
  format::PageTotals pages;
  uint64_t bytes = 0;
  int64_t cells = 0;
  arrow::Compression::type codec = arrow::Compression::UNCOMPRESSED;
  parquet::Type::type type = parquet::Type::UNDEFINED;

  bool is_integer() const { return type == parquet::Type::INT32 || type == parquet::Type::INT64; }
  bool is_float() const { return type == parquet::Type::FLOAT || type == parquet::Type::DOUBLE; }
  // What a codec could not shrink, it only copies. A compressed stream has lost a third at least,
  // and most lose three quarters.
  uint64_t unpacked_bytes() const {
    const uint64_t saved = pages.uncompressed_bytes - std::min(bytes, pages.uncompressed_bytes);
    if (pages.encodings == 1U << Encoding::BYTE_STREAM_SPLIT) return saved / 2 * 3;
    return saved > pages.uncompressed_bytes / 64 ? pages.uncompressed_bytes : 0;
  }
  uint64_t picos() const {
    return (bytes * kFetchPicos) + (unpacked_bytes() * PicosPerByte(codec));
  }
  bool IsBeatenBy(const Survey& other) const {
    const uint64_t saving =
        std::max(static_cast<uint64_t>(cells) * kCellSavingPicosMin, picos() / 5);
    return other.bytes <= bytes && other.picos() + saving <= picos();
  }
  bool IsAllDictionary() const { return (pages.encodings & ~kDictionaryEncodings) == 0; }
  bool HasRepeats() const { return pages.dictionary_entries * 2 <= cells; }
  // zstd may take the place only of a codec that already costs the reader time.
  bool IsPacked() const { return bytes <= pages.uncompressed_bytes / 8 * 7; }
  // All that Shrink makes is of this kind, so a second pass changes nothing.
  bool IsSettled() const {
    if (!IsAllDictionary()) return (pages.encodings & kOwnEncodings) != 0;
    if (is_integer()) return HasRepeats() && pages.dictionary_entries < kWorkingEntriesMax;
    return !is_float() || HasRepeats();
  }
};

format::PageTotals TotalsOf(const format::ByteSource& bytes) {
  const Result<format::PageTotals> totals = format::SumPages(bytes);
  if (!totals.ok()) throw Failure(totals.error());
  return *totals;
}

ChunkWriter WriterOf(const parquet::ColumnDescriptor& leaf, const Form& form) {
  parquet::WriterProperties::Builder builder;
  builder.disable_statistics()->set_size_statistics_level(parquet::SizeStatisticsLevel::None);
  // No index is written, but this makes pages start with rows.
  builder.enable_write_page_index();
  builder.max_rows_per_page(kPageRows)->write_batch_size(kBatchCells);
  builder.dictionary_pagesize_limit(kDictionaryBytesMax);
  if (!form.is_dictionary()) builder.disable_dictionary();
  builder.compression(form.codec())->memory_pool(arrow::system_memory_pool());
  const bool is_own = ((1U << form.encoding) & kOwnEncodings) != 0;
  return {leaf, builder.build(), is_own ? std::optional(form.encoding) : std::nullopt};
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

  // That many cells, if all were like the sample.
  Survey Estimate(const Form& form, int64_t cells) const {
    ChunkWriter writer = WriterOf(leaf_, form);
    WriteBatch(writer);
    Survey all = SurveyOf(std::move(writer).Finish(), form, cells);
    for (uint64_t* bytes : {&all.bytes, &all.pages.uncompressed_bytes}) {
      *bytes = *bytes * static_cast<uint64_t>(cells) /
               static_cast<uint64_t>(std::max<int64_t>(cell_count_, 1));
    }
    return all;
  }

  // Gives up once it has passed `bytes_max`, or if the chunk has other than `cells`.
  std::optional<EncodedChunk> Encode(const Form& form, int64_t cells, uint64_t bytes_max) && {
    ChunkWriter writer = WriterOf(leaf_, form);
    const auto& column = writer.As<Written>();
    for (; cell_count_ > 0; ReadBatch()) {
      WriteBatch(writer);
      cells -= cell_count_;
      const int64_t bytes =
          column.total_compressed_bytes() + column.total_compressed_bytes_written();
      if (static_cast<uint64_t>(bytes) > bytes_max) return std::nullopt;
    }
    return cells == 0 ? std::optional(std::move(writer).Finish()) : std::nullopt;
  }

  static Survey SurveyOf(const EncodedChunk& chunk, const Form& form, int64_t cells) {
    return {TotalsOf(format::ByteSource::Of(chunk.bytes)), chunk.bytes.size(), cells, form.codec(),
            Type::type_num};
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

// The forms that are worth a try, the quickest first.
template <typename Type>
std::multimap<uint64_t, Form> FormsFor(const Survey& chunk, const Transcoder<Type>& sample) {
  std::multimap<uint64_t, Form> forms;
  const auto offer = [&](const Form& form, const Survey& estimate) {
    if (chunk.IsBeatenBy(estimate)) forms.emplace(estimate.picos(), form);
  };
  const auto estimate = [&](const Form& form) { return sample.Estimate(form, chunk.cells); };
  if (!chunk.IsAllDictionary() && sample.SampleRepeats()) {
    const Form dictionary{Encoding::RLE_DICTIONARY, chunk.IsPacked()};
    offer(dictionary, estimate(dictionary));
  }
  if (chunk.is_float()) offer(kSplit, estimate(kSplit));
  if (chunk.is_integer()) {
    const Survey bare = estimate(kBareDifferences);
    const Survey packed = chunk.IsPacked() ? estimate(kPackedDifferences) : bare;
    const bool packs = packed.bytes <= bare.bytes / 4 * 3;
    offer(packs ? kPackedDifferences : kBareDifferences, packs ? packed : bare);
  }
  return forms;
}

// A sample can't tell what a large dictionary would save, so this is tried where no other form is.
// Most of its gain is not in costs.h: a host no longer decodes, checks and hashes the repeats. So
// it is enough that it drops an eighth of the text, and costs no more otherwise.
std::optional<EncodedChunk> ShrinkManyTexts(const Input& input, int row_group, int leaf,
                                            const Survey& chunk) {
  const auto sorted = SortedDictionary::Of(input, row_group, leaf, chunk.cells);
  if (!sorted) return std::nullopt;
  // zstd leaves a quarter fewer bytes, but takes longer to decode than those take to fetch.
  for (const auto codec : {arrow::Compression::SNAPPY, arrow::Compression::ZSTD}) {
    EncodedChunk encoded = sorted->Encode(codec, kPageRows);
    const Survey after{TotalsOf(format::ByteSource::Of(encoded.bytes)), encoded.bytes.size(),
                       chunk.cells, codec, chunk.type};
    if (after.pages.uncompressed_bytes > chunk.pages.uncompressed_bytes / 8 * 7) break;
    if (after.bytes <= chunk.bytes && after.picos() <= chunk.picos() && after.IsSettled())
      return encoded;
  }
  return std::nullopt;
}

template <typename Type>
std::optional<EncodedChunk> ShrinkAs(const Input& input, int row_group, int leaf,
                                     const Survey& chunk) {
  std::optional<Transcoder<Type>> transcoder(std::in_place, input, row_group, leaf);
  for (const auto& [picos, form] : FormsFor(chunk, *transcoder)) {
    if (!transcoder) transcoder.emplace(input, row_group, leaf);
    auto encoded = std::move(*transcoder).Encode(form, chunk.cells, chunk.bytes);
    transcoder.reset();
    if (!encoded) continue;
    const Survey after = Transcoder<Type>::SurveyOf(*encoded, form, chunk.cells);
    if (chunk.IsBeatenBy(after) && after.HasRepeats() && after.IsSettled()) return encoded;
  }
  if (chunk.type == parquet::Type::BYTE_ARRAY)
    return ShrinkManyTexts(input, row_group, leaf, chunk);
  return std::nullopt;
}

}  // namespace

std::optional<EncodedChunk> Shrink(const Input& input, int row_group, int leaf,
                                   const format::ByteSource& bytes) {
  if (bytes.size < kShrinkBytesMin || bytes.size > kShrinkBytesMax) return std::nullopt;
  const parquet::Type::type type = input.leaf(leaf).physical_type();
  const auto stated = input.metadata().RowGroup(row_group)->ColumnChunk(leaf);
  const Survey chunk{TotalsOf(bytes), bytes.size, stated->num_values(), stated->compression(),
                     type};
  if (chunk.IsSettled() || chunk.bytes / 2 <= static_cast<uint64_t>(chunk.cells)) {
    return std::nullopt;
  }
  // A sample costs a whole page of zstd. Text that it could not pack is noise, and what it has
  // packed into four bytes a cell seldom halves again.
  if (chunk.codec == arrow::Compression::ZSTD && chunk.pages.dictionary_entries == 0 &&
      !chunk.is_integer() && !chunk.is_float() &&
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

bool IsSplit(const parquet::ColumnChunkMetaData& chunk) {
  return (chunk.type() == parquet::Type::FLOAT || chunk.type() == parquet::Type::DOUBLE) &&
         chunk.compression() == kSplit.codec() &&
         std::cmp_less_equal(chunk.total_compressed_size(), kShrinkBytesMax) &&
         std::ranges::count(chunk.encodings(), kSplit.encoding) > 0;
}

std::optional<EncodedChunk> Unsplit(const Input& input, int row_group, int leaf,
                                    const format::ByteSource& /*bytes*/) {
  const auto stated = input.metadata().RowGroup(row_group)->ColumnChunk(leaf);
  if (!IsSplit(*stated)) return std::nullopt;
  const auto encode = [&]<typename Type>(Type) {
    return Transcoder<Type>(input, row_group, leaf)
        .Encode(kUnsplit, stated->num_values(), UINT64_MAX);
  };
  return stated->type() == parquet::Type::FLOAT ? encode(parquet::FloatType())
                                                : encode(parquet::DoubleType());
}

}  // namespace lacuna::mend
