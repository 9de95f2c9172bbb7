// The most memory that a worker has lately held.
//
// What one worker gives up is not granted to another at once. The kernel may still be freeing it,
// as it is while any program reads that process's maps, and the worker often takes it back.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"

namespace lacuna::host {

// Not thread-safe.
class RecentPeak {
 public:
  // A reading counts for at least this long, and about twice that at most.
  static constexpr Duration kSpan = std::chrono::milliseconds(300);

  void Note(uint64_t bytes, Deadline now) {
    if (now >= span_end_) {
      before_ = now < span_end_ + kSpan ? current_ : 0;
      current_ = 0;
      span_end_ = now + kSpan;
    }
    current_ = std::max(current_, bytes);
  }
  uint64_t bytes() const { return std::max(before_, current_); }

 private:
  Deadline span_end_;
  uint64_t before_ = 0;
  uint64_t current_ = 0;
};

}  // namespace lacuna::host
