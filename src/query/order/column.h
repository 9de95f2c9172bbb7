// Many values of one type, side by side in the engine's counted memory.
#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "query/duck.h"
#include "query/series/window_kernel.h"

namespace lacuna::query {

// Whether a Column can hold the type.
bool IsFlat(const duck::LogicalType& type);

class Column {
 public:
  Column(duck::Allocator& allocator, const duck::LogicalType& type);

  size_t size() const { return size_; }
  uint64_t bytes() const;
  bool is_text() const { return is_text_; }
  // From `row` on. It lasts until the column is changed.
  FlatValues From(size_t row = 0) const {
    return {data_ + (row * width_), nulls_ == nullptr ? nullptr : nulls_ + row};
  }

  void Reserve(size_t rows);
  // Makes it `rows` zeros that are not null.
  void Prepare(size_t rows);
  void Append(duck::Vector& values, size_t count);
  // To a column of BIGINT: see ordinals.h.
  void AppendOrdinals(duck::Vector& values, size_t count, bool descending);
  // Text goes on pointing into `other`.
  void AppendFrom(const Column& other, size_t begin, size_t end);
  // Copies the text that these rows point to.
  void OwnText(size_t begin, size_t end);
  // Copies all its text, and frees what it had.
  void ShedText();
  // Keeps these rows, in this order.
  void Arrange(std::span<const uint32_t> rows);

  // Copies these rows to `out`, which must have nulls if this column has.
  void Gather(std::span<const uint32_t> rows, FlatValues out) const;
  // These two fill a fresh vector, which then points into the column.
  void Gather(std::span<const uint32_t> rows, duck::Vector& out) const;
  void Show(size_t begin, size_t count, duck::Vector& out) const;

 private:
  // Returns the first of the new rows, which are not null.
  size_t Grow(size_t count);
  void AllowNulls();
  void MarkNulls(const duck::UnifiedVectorFormat& values, size_t first, size_t count);

  duck::Allocator* allocator_;
  size_t width_;
  bool is_text_;
  bool has_long_text_ = false;  // which is not within its value
  size_t size_ = 0;
  size_t capacity_ = 0;
  duck::AllocatedData data_memory_;
  duck::AllocatedData nulls_memory_;
  duck::data_ptr_t data_ = nullptr;
  bool* nulls_ = nullptr;
  std::unique_ptr<duck::ArenaAllocator> text_;
};

// Row numbers in counted memory, which start out unwritten.
class RowList {
 public:
  RowList() = default;
  RowList(duck::Allocator& allocator, size_t size)
      : memory_(allocator.Allocate((size + 1) * sizeof(uint32_t))),
        rows_(reinterpret_cast<uint32_t*>(memory_.get()), size) {}

  std::span<uint32_t> rows() const { return rows_; }

 private:
  duck::AllocatedData memory_;
  std::span<uint32_t> rows_;
};

}  // namespace lacuna::query
