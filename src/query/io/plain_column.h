// Builds one Arrow column of numbers, times or text. DuckDB's appender, which takes every type,
// copies value by value into buffers that start small, in memory that each query has to fault in.
#pragma once

#include <array>
#include <cstddef>

#include "duckdb/common/arrow/arrow.hpp"
#include "query/duck.h"

namespace lacuna::query {

// For one batch. Not thread-safe.
class PlainColumn {
 public:
  static bool Takes(const duck::LogicalType& type);

  explicit PlainColumn(const duck::LogicalType& type);

  // If it has to grow, it makes room for `rows_expected` in all.
  void Append(duck::Vector& values, size_t count, size_t rows_expected);
  size_t bytes() const { return values_.size + text_.size; }
  // The array lasts as long as this object, which must no longer move.
  ArrowArray* Finish();

 private:
  struct Buffer {
    duck::AllocatedData data;
    size_t size = 0;

    // Returns the added bytes. If it has to grow, it becomes `factor` times as large as it needs.
    duck::data_ptr_t Extend(size_t bytes, double factor);
    void Trim();
    void Move(size_t capacity);
  };

  void AppendValidity(const duck::UnifiedVectorFormat& values, size_t count, double factor);
  void AppendText(const duck::UnifiedVectorFormat& values, size_t count, double factor);

  size_t width_;  // 0 for text
  size_t rows_ = 0;
  size_t nulls_ = 0;
  Buffer validity_;  // empty until the first null
  Buffer values_;    // or the offsets of text
  Buffer text_;
  std::array<const void*, 3> buffers_{};
  ArrowArray array_{};
};

}  // namespace lacuna::query
