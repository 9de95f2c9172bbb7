// What a window kernel keeps of a partition's earlier stretches.
#pragma once

#include <algorithm>
#include <cstdint>

#include "query/counted.h"

namespace lacuna::query {

// Rows are numbered from the start of the partition.
template <typename Row>
class EarlierRows {
 public:
  explicit EarlierRows(duck::ClientContext& context) : rows_(context) {}

  // The number of the next stretch's first row.
  int64_t end() const { return first_ + std::ssize(rows_); }
  const Row& operator[](int64_t number) const { return rows_[number - first_]; }

  // Goes past a stretch of `count` rows, which `read` gives by their places in it. Rows before
  // `needed` may be forgotten.
  void Pass(size_t count, int64_t needed, const auto& read) {
    const int64_t start = end();
    const int64_t next = start + static_cast<int64_t>(count);
    needed = std::clamp(needed, first_, next);
    if (2 * (needed - first_) >= std::ssize(rows_)) {
      rows_.erase(rows_.begin(), rows_.begin() + (std::min(needed, start) - first_));
      first_ = needed;
    }
    for (int64_t number = end(); number < next; ++number) rows_.push_back(read(number - start));
  }

 private:
  CountedVector<Row> rows_;
  int64_t first_ = 0;
};

}  // namespace lacuna::query
