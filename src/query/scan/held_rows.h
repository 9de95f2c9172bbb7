// The rows of all but one of a braid's strands, which a reader puts among those of the last.
#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "query/duck.h"

namespace lacuna::query {

// For one thread.
class HeldRows {
 public:
  HeldRows(duck::Allocator& allocator, const duck::vector<duck::LogicalType>& types,
           uint64_t rows_max);

  // In any order, and then Sort().
  void Hold(const duck::DataChunk& rows, std::span<const int64_t> numbers);
  void Sort();

  // The next rows of the last strand, whose numbers rise. Both must last until Next() gives null.
  void Meet(duck::DataChunk& rows, std::span<const int64_t> numbers);
  // Those, with the held ones that lie before or among them. Valid until the next call.
  duck::DataChunk* Next();
  // The held ones that lie after all that were met, or null at the end.
  duck::DataChunk* Rest();

 private:
  // Those of the met rows, and then of the held ones.
  void CopyNext(duck::idx_t met, duck::idx_t held);

  duck::DataChunk held_;
  std::vector<std::pair<int64_t, duck::sel_t>> order_;  // each number, and its row in held_
  size_t given_ = 0;                                    // of those
  duck::DataChunk* met_ = nullptr;
  std::span<const int64_t> numbers_left_;  // of its last rows
  duck::DataChunk out_;
};

}  // namespace lacuna::query
