// Some rows of one leaf column, in memory, as Parquet's levels and raw values. Rows are moved at
// this depth, so no type is interpreted and none can change. All of it throws what Arrow throws.
#pragma once

#include <parquet/column_reader.h>

#include <cstdint>
#include <deque>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "format/rows/evaluator.h"
#include "mend/chunk_writer.h"

namespace lacuna::publish {

using mend::EncodedChunk;

// The descriptor must outlive it.
class LeafRows {
 public:
  LeafRows() = default;

  // A whole chunk, which has that many values and nulls.
  static LeafRows Read(parquet::ColumnReader& reader, size_t cells);
  // For a column of 32-bit integers that can't be null.
  static LeafRows Repeat(const parquet::ColumnDescriptor& leaf, int32_t value, size_t rows);
  // The rows that `refs` name, with `groups` as the row groups. It may point into those.
  static LeafRows Gather(std::span<const LeafRows> groups, std::span<const format::RowRef> refs);
  // About what Read() takes in memory for a chunk of that size before compression.
  static uint64_t MemoryFor(const parquet::ColumnDescriptor& leaf, uint64_t cells, uint64_t bytes);

  // For this process to read back.
  std::string Serialize() const;
  static LeafRows Deserialize(const parquet::ColumnDescriptor& leaf, std::string_view bytes);

  EncodedChunk Encode() &&;

 private:
  class Interner;
  explicit LeafRows(const parquet::ColumnDescriptor& leaf);

  size_t cells() const { return slots_.size() / width_; }
  bool HasValue(size_t cell) const;
  void FindRows();
  template <typename Type>
  void ReadAll(parquet::TypedColumnReader<Type>& reader);
  void GatherRepeated(std::span<const LeafRows> groups, std::span<const format::RowRef> refs);

  const parquet::ColumnDescriptor* leaf_ = nullptr;
  size_t width_ = 1;
  std::vector<char> slots_;           // one for each cell; text is a parquet::ByteArray
  std::vector<int16_t> definitions_;  // empty if every cell has a value
  std::vector<int16_t> repetitions_;  // these two are empty unless the leaf is in a list
  std::vector<size_t> row_starts_;
  std::deque<std::string> texts_;  // what the slots point into
};

}  // namespace lacuna::publish
