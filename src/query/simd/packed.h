// Parquet's packed integers. The bytes are not trusted: a read that they can't satisfy returns
// false, and the reader is then of no more use.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

namespace lacuna::query::simd {

// So many bytes after an input must be readable. No result depends on them.
inline constexpr size_t kInputSlackBytes = 128;
// So many values after an output may be overwritten.
inline constexpr size_t kOutputSlack = 8;

// The RLE encoding, of levels and of dictionary codes: runs that repeat a value, and packed runs.
class Runs {
 public:
  Runs() = default;
  Runs(std::string_view bytes, uint32_t width) : rest_(bytes), width_(width) {}

  // Fails unless each value is below `limit`.
  [[nodiscard]] bool Read(std::span<uint32_t> out, uint32_t limit);
  // If the next `count` values are one run of 1, passes over them and returns true.
  bool SkipOnes(size_t count);

 private:
  bool NextRun();

  std::string_view rest_;
  uint32_t width_ = 0;
  // Of the present run.
  size_t left_ = 0;
  const char* packed_ = nullptr;  // its next eight values; null if it repeats `value_`
  size_t used_ = 0;               // of those eight
  uint32_t value_ = 0;
};

// DELTA_BINARY_PACKED. Values of 32 bits are the low halves of what it gives.
class Differences {
 public:
  static constexpr size_t kMiniblockMax = 1024;

  // Also fails for miniblocks that are larger than that.
  [[nodiscard]] bool Open(std::string_view bytes, uint32_t value_bits);
  // Gives whole miniblocks until it has given `count` values or more, and returns how many. `out`
  // has room for count + kMiniblockMax + kOutputSlack. Returns less than `count` if it fails.
  size_t ReadAtLeast(size_t count, uint64_t* out);

 private:
  std::string_view rest_;
  uint32_t value_bits_ = 0;
  size_t miniblocks_ = 0;  // in a block
  size_t miniblock_values_ = 0;
  uint64_t left_ = 0;  // in all
  bool has_given_first_ = false;
  uint64_t value_ = 0;  // the last to be given, or else the first
  // Of the present block.
  uint64_t least_ = 0;
  std::string_view widths_;  // of the miniblocks that are left
};

bool IsAscii(std::string_view bytes);

}  // namespace lacuna::query::simd
