#include "mend/delta_pages.h"

#include <arrow/buffer.h>
#include <parquet/column_page.h>
#include <parquet/exception.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <limits>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "mend/cells.h"

namespace lacuna::mend {
namespace {

constexpr size_t kMiniblocks = 4;  // in a block

uint64_t ZigZag(int64_t value) {
  return (static_cast<uint64_t>(value) << 1U) ^ (value < 0 ? ~uint64_t{0} : 0);
}

// The values' bits come to whole bytes.
template <typename Bits>
void Pack(std::span<const Bits> values, unsigned width, std::string& out) {
  std::array<uint64_t, 65> words;  // NOLINT(*-member-init): only what is written is read.
  size_t full = 0;
  uint64_t word = 0;
  unsigned used = 0;
  for (const uint64_t value : values) {
    word |= value << used;
    words[full] = word;
    used += width;
    // Without a branch, since the width differs from one miniblock to the next.
    const bool spills = used >= 64;
    used %= 64;
    full += static_cast<size_t>(spills);
    word = spills ? (value >> 1U) >> ((width - used - 1) % 64) : word;
  }
  out.append(reinterpret_cast<const char*>(words.data()), values.size() * width / 8);
}

template <typename Value>
void Encode(std::span<const Value> values, std::string& out) {
  using Bits = std::make_unsigned_t<Value>;  // Differences wrap around.
  constexpr size_t kMiniblock = sizeof(Value) * 8;
  constexpr size_t kBlock = kMiniblock * kMiniblocks;
  ByteWriter header;
  for (const size_t count : {kBlock, kMiniblocks, values.size()}) header.Varint(count);
  header.Varint(ZigZag(values.empty() ? 0 : values.front()));
  out += header.view();
  std::array<Bits, kBlock> steps{};
  for (size_t first = 1; first < values.size(); first += kBlock) {
    const size_t count = std::min(kBlock, values.size() - first);
    Value least = std::numeric_limits<Value>::max();
    for (size_t i = 0; i < count; ++i) {
      steps[i] = static_cast<Bits>(values[first + i]) - static_cast<Bits>(values[first + i - 1]);
      least = std::min(least, static_cast<Value>(steps[i]));
    }
    std::ranges::fill(std::span(steps).subspan(count), static_cast<Bits>(least));
    ByteWriter block;
    block.Varint(ZigZag(least));
    std::array<uint8_t, kMiniblocks> widths{};
    for (size_t mini = 0; mini < kMiniblocks; ++mini) {
      Bits any = 0;
      for (size_t i = 0; i < kMiniblock; ++i)
        any |= steps[(mini * kMiniblock) + i] -= static_cast<Bits>(least);
      widths[mini] = static_cast<uint8_t>(std::bit_width(any));
      block.U8(widths[mini]);
    }
    out += block.view();
    for (size_t mini = 0; mini < kMiniblocks; ++mini)
      Pack<Bits>(std::span(steps).subspan(mini * kMiniblock, kMiniblock), widths[mini], out);
  }
}

template <typename Value>
class DifferencePages final : public parquet::PageWriter {
 public:
  DifferencePages(const parquet::ColumnDescriptor& leaf, std::unique_ptr<parquet::PageWriter> next)
      : leaf_(leaf), next_(std::move(next)) {
    PARQUET_ASSIGN_OR_THROW(compressed_, arrow::AllocateResizableBuffer(0));
  }

  int64_t WriteDataPage(const parquet::DataPage& page) override {
    const std::string_view plain(*page.buffer());
    size_t levels = 0;
    for (const int16_t most : {leaf_.max_repetition_level(), leaf_.max_definition_level()}) {
      if (most > 0) levels += sizeof(uint32_t) + Load<uint32_t>(plain.substr(levels));
    }
    values_.resize((plain.size() - levels) / sizeof(Value));
    plain.copy(reinterpret_cast<char*>(values_.data()), values_.size() * sizeof(Value), levels);
    bytes_ = plain.substr(0, levels);
    AppendDifferences(values_, bytes_);
    auto stored = std::make_shared<arrow::Buffer>(bytes_);
    if (next_->has_compressor()) {
      next_->Compress(*stored, compressed_.get());
      stored = compressed_;
    }
    return next_->WriteDataPage(
        parquet::DataPageV1(stored, page.num_values(), parquet::Encoding::DELTA_BINARY_PACKED,
                            parquet::Encoding::RLE, parquet::Encoding::RLE, std::ssize(bytes_)));
  }

  // The pages must come as they are.
  bool has_compressor() override { return false; }
  void Compress(const arrow::Buffer& /*bytes*/, arrow::ResizableBuffer* /*out*/) override {
    parquet::ParquetException::NYI("compressing a plain page");
  }
  int64_t WriteDictionaryPage(const parquet::DictionaryPage& /*page*/) override {
    parquet::ParquetException::NYI("differences with a dictionary");
  }
  void Close(bool has_dictionary, bool fallback) override {
    next_->Close(has_dictionary, fallback);
  }
  int64_t total_compressed_bytes_written() const override {
    return next_->total_compressed_bytes_written();
  }

 private:
  const parquet::ColumnDescriptor& leaf_;
  const std::unique_ptr<parquet::PageWriter> next_;
  std::vector<Value> values_;
  std::string bytes_;
  std::shared_ptr<arrow::ResizableBuffer> compressed_;
};

}  // namespace

void AppendDifferences(std::span<const int32_t> values, std::string& out) { Encode(values, out); }
void AppendDifferences(std::span<const int64_t> values, std::string& out) { Encode(values, out); }

std::unique_ptr<parquet::PageWriter> AsDifferences(const parquet::ColumnDescriptor& leaf,
                                                   std::unique_ptr<parquet::PageWriter> next) {
  if (leaf.physical_type() == parquet::Type::INT32)
    return std::make_unique<DifferencePages<int32_t>>(leaf, std::move(next));
  LACUNA_CHECK(leaf.physical_type() == parquet::Type::INT64);
  return std::make_unique<DifferencePages<int64_t>>(leaf, std::move(next));
}

}  // namespace lacuna::mend
