// Turns Parquet's plain bytes into the values of a column's type.
#pragma once

#include <cstddef>
#include <cstdint>

#include "column_reader.hpp"
#include "query/duck.h"

namespace lacuna::query {

// Some rows of a flat vector.
struct PlainRows {
  size_t first = 0;
  size_t count = 0;
  uint8_t* levels = nullptr;  // by place in the vector: 0 for a null; absent if none is null
};

// These take the values off the front of `bytes`, and return false if those are not sound. Text
// points into the bytes.

// By the engine's decoder of the column. With no `out`, it passes over them.
[[nodiscard]] bool ReadPlainValues(duck::ColumnReader& engine, duck::ByteBuffer& bytes,
                                   PlainRows rows, duck::Vector* out);
// For text that needs no check. 12 bytes after `bytes` must be readable.
[[nodiscard]] bool ReadPlainText(duck::ByteBuffer& bytes, PlainRows rows, duck::Vector& out);

// Keeps `buffer` for as long as the vector's text is in use.
void KeepForText(duck::Vector& text, duck::shared_ptr<duck::ResizeableBuffer> buffer);

}  // namespace lacuna::query
