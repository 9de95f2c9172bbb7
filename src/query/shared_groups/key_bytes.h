// A row's key columns as one string of bytes, which are equal just when the keys are the same.
//
// All NaNs are the same. 0.0 and -0.0 are not, though SQL holds them equal.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "query/duck.h"

namespace lacuna::query {

// Numbers, times, text and blobs. Not intervals, where 1 day equals 24 hours, nor nested values.
bool HasKeyBytes(const duck::LogicalType& type);

// For one thread.
class KeyBytes {
 public:
  // Writes the keys of `rows`, which are among the `count` rows of `columns`.
  void Write(std::span<duck::Vector> columns, size_t count, std::span<const duck::sel_t> rows);
  // By place in `rows`. It lasts until the next Write, and eight more bytes may be read after it.
  std::string_view operator[](size_t place) const {
    return {&bytes_[starts_[place]], starts_[place + 1] - starts_[place]};
  }

 private:
  std::vector<duck::UnifiedVectorFormat> formats_;
  std::vector<char> bytes_;
  std::array<size_t, STANDARD_VECTOR_SIZE + 1> starts_{};
  std::array<char*, STANDARD_VECTOR_SIZE> ends_{};
};

// Fills the flat `column` from keys, and moves each of those on to its next column. Text points
// into the keys.
void ReadKeyColumn(std::span<const char*> keys, duck::Vector& column);

}  // namespace lacuna::query
