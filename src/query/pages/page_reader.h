// Decodes the common kinds of chunk with vector instructions: a column that is not nested, in
// dictionary codes, differences or plain pages. journal/fused-aggregates.md has the figures.
//
// The bytes are not trusted. At anything unusual it gives up, and the engine's decoder then has the
// last word (column_decoder.h). The engine also turns plain bytes into values of the column's type.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "column_reader.hpp"
#include "query/duck.h"
#include "query/pages/page_list.h"
#include "query/pages/plain_values.h"
#include "query/simd/packed.h"

namespace lacuna::query {

// For one thread, and one chunk at a time.
class PageReader {
 public:
  explicit PageReader(duck::Allocator& allocator);

  // Returns false for a chunk that is left to `engine`, which is the engine's decoder of the
  // column. Both must last while it is read, and simd::kInputSlackBytes after the chunk must be
  // readable. No other dictionary of the query may have the same `serial`.
  [[nodiscard]] bool Open(duck::ColumnReader& engine, std::string_view chunk, uint8_t codec,
                          uint64_t serial);

  // Gives `out`, which is flat and has no null, a vector's worth of rows at most from `row` on.
  // Rows are read in order. If they are all in codes, `out` becomes a dictionary vector whose codes
  // last until the next call. Returns false if it gives up, and `out` is then to be overwritten.
  [[nodiscard]] bool Read(uint64_t row, size_t count, duck::Vector& out);

  // Whether the rows before `end` are all in codes.
  bool IsCoded(uint64_t end) const { return end <= pages_.coded_rows; }
  // If the next rows are in codes: the dictionary's entries and then a null. Null if it gives up.
  duck::Vector* Dictionary();
  size_t entry_count() const { return pages_.dictionary->values; }
  // Of the rows that were last read, if IsCoded.
  const uint32_t* codes() const { return codes_.data(); }

 private:
  using Buffer = duck::shared_ptr<duck::ResizeableBuffer>;
  template <typename T>
  using Room = std::array<T, STANDARD_VECTOR_SIZE + simd::kOutputSlack>;

  bool Seek(uint64_t row);
  bool OpenPage(const Page& page);
  std::optional<std::string_view> BytesOf(const Page& page, bool is_kept);
  // Reads the open page's next rows, as those of a vector from `first` on. With no `out`, it passes
  // over them.
  bool ReadPart(size_t first, size_t count, duck::Vector* out);
  bool ReadDifferences(const PlainRows& rows, size_t present, duck::Vector* out);
  duck::Vector& CodedVector();

  duck::Allocator& allocator_;

  // For the present chunk.
  duck::ColumnReader* engine_ = nullptr;
  PageList pages_;
  uint64_t serial_ = 0;
  bool is_text_ = false;
  std::optional<duck::Vector> entries_;
  std::optional<duck::Vector> entries_and_null_;
  duck::SelectionVector codes_;
  bool has_met_null_ = false;
  std::optional<duck::Vector> coded_;  // shows `codes_`, and has a null only once one was met

  // For the present page.
  size_t page_ = 0;
  uint64_t page_start_ = 0;
  std::optional<uint64_t> next_row_;  // empty until it is opened
  Buffer buffer_;
  simd::Runs level_runs_;
  simd::Runs code_runs_;
  simd::Differences differences_;
  duck::AllocatedData sums_;  // those that were decoded, and are yet to be used
  size_t sum_count_ = 0;
  duck::ByteBuffer plain_;
  bool is_ascii_ = false;

  // For the present part of it, if that has nulls.
  Room<uint32_t> levels_;
  Room<uint8_t> level_bytes_;  // by the row's place in the vector
};

}  // namespace lacuna::query
