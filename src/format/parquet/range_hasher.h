// Hashing a file's chunks, and the gaps between them, in one pass.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "format/byte_source.h"
#include "format/footer.h"

namespace lacuna::format {

// The indexes of the ranges that are not empty, by offset.
std::vector<uint32_t> InFileOrder(std::span<const ByteRange> ranges);

class RangeHasher {
 public:
  struct Hashes {
    std::vector<Chunk> chunks;  // one for each range
    Digest gaps_sha256;
  };

  // The ranges must not overlap.
  explicit RangeHasher(std::span<const ByteRange> ranges);

  // Takes the bytes before the footer, in order.
  void Update(std::string_view piece);
  Hashes Finish() &&;

 private:
  std::vector<Chunk> chunks_;
  std::vector<uint32_t> order_;
  size_t next_ = 0;  // in order_
  uint64_t position_ = 0;
  Sha256Stream sha256_;
  FastHashStream xxh3_;
  Sha256Stream gaps_;
};

// What a RangeHasher gives for the first `length` bytes of `file`, on up to `threads_max` threads.
Result<RangeHasher::Hashes> HashRanges(const ByteSource& file, uint64_t length,
                                       std::span<const ByteRange> ranges, size_t threads_max);

}  // namespace lacuna::format
