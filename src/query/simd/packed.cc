#include "query/simd/packed.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "query/simd/clones.h"
#include "query/simd/eight.h"

namespace lacuna::query::simd {
namespace {

// Eight values of up to 32 bits lie in eight words, and each of them in two at most.
class Unpacker {
 public:
  explicit Unpacker(uint32_t width)
      : width_(width), mask_(static_cast<uint32_t>((uint64_t{1} << width) - 1)) {
    const Eight first_bits = kLanes * width;
    low_words_ = first_bits / 32;
    high_words_ = ((first_bits + 31) / 32) % 8;
    down_ = first_bits % 32;
    up_ = (32 - down_) % 32;
  }

  // Rounds `count` up to a multiple of 8.
  void operator()(const char* in, size_t count, uint32_t* out) const {
    const Unpacker own = *this;  // The compiler knows that no output overwrites a copy.
    for (size_t done = 0; done < count; done += 8, in += own.width_) {
      Eight words;
      std::memcpy(&words, in, sizeof words);
      Eight low;
      Eight high;
      Pick(words, own.low_words_, low);
      Pick(words, own.high_words_, high);
      const Eight values = ((low >> own.down_) | (high << own.up_)) & own.mask_;
      std::memcpy(out + done, &values, sizeof values);
    }
  }

 private:
  uint32_t width_;
  uint32_t mask_;
  Eight low_words_;
  Eight high_words_;
  Eight down_;
  Eight up_;
};

bool ReadVarint(std::string_view& bytes, uint64_t& value) {
  value = 0;
  for (unsigned shift = 0; shift < 64 && !bytes.empty(); shift += 7) {
    const auto byte = static_cast<uint8_t>(bytes.front());
    bytes.remove_prefix(1);
    value |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return true;
  }
  return false;
}

bool ReadZigzag(std::string_view& bytes, uint64_t& value) {
  const bool ok = ReadVarint(bytes, value);
  value = (value >> 1) ^ -(value & 1);
  return ok;
}

}  // namespace

inline bool Runs::NextRun() {
  uint64_t head = 0;
  if (width_ > 32 || !ReadVarint(rest_, head) || head > UINT32_MAX) return false;
  const size_t count = head >> 1;
  used_ = 0;
  if ((head & 1) != 0) {
    // Some writers leave out the bytes that would only pad the last run.
    const bool is_whole = count * width_ <= rest_.size();
    left_ = is_whole ? 8 * count : 8 * rest_.size() / width_;
    packed_ = rest_.data();
    rest_.remove_prefix(is_whole ? count * width_ : rest_.size());
    return left_ > 0;
  }
  const size_t bytes = (width_ + 7) / 8;
  if (count == 0 || bytes > rest_.size()) return false;
  uint32_t word = 0;
  std::memcpy(&word, rest_.data(), sizeof word);
  value_ = static_cast<uint32_t>(word & ((uint64_t{1} << (8 * bytes)) - 1));
  rest_.remove_prefix(bytes);
  left_ = count;
  packed_ = nullptr;
  return uint64_t{value_} >> width_ == 0;
}

LACUNA_CLONED bool Runs::Read(std::span<uint32_t> out, uint32_t limit) {
  const Unpacker unpack(std::min(width_, 32U));
  for (size_t done = 0, count = 0; done < out.size(); done += count, left_ -= count) {
    if (left_ == 0 && !NextRun()) {
      left_ = 0;
      return false;
    }
    count = std::min(left_, out.size() - done);
    uint32_t* const next = out.data() + done;
    if (packed_ == nullptr) {
      const Eight same = Eight{} + value_;
      for (size_t i = 0; i < count; i += 8) std::memcpy(next + i, &same, sizeof same);
      continue;
    }
    if (used_ == 0) {
      unpack(packed_, count, next);
    } else {
      std::array<uint32_t, 16> eight{};
      unpack(packed_, 8, eight.data());
      count = std::min(count, 8 - used_);
      std::memcpy(next, &eight[used_], sizeof(Eight));
    }
    packed_ += (used_ + count) / 8 * width_;
    used_ = (used_ + count) % 8;
  }
  uint32_t largest = 0;
  for (const uint32_t value : out) largest = std::max(largest, value);
  return out.empty() || largest < limit;
}

bool Runs::SkipOnes(size_t count) {
  if (Runs next = *this; left_ == 0 && next.NextRun()) *this = next;
  if (packed_ != nullptr || value_ != 1 || left_ < count) return false;
  left_ -= count;
  return true;
}

bool Differences::Open(std::string_view bytes, uint32_t value_bits) {
  *this = {};
  rest_ = bytes;
  value_bits_ = value_bits;
  uint64_t block_values = 0;
  if (!ReadVarint(rest_, block_values) || !ReadVarint(rest_, miniblocks_) ||
      !ReadVarint(rest_, left_) || !ReadZigzag(rest_, value_) || miniblocks_ == 0) {
    return false;
  }
  miniblock_values_ = block_values / miniblocks_;
  return block_values % miniblocks_ == 0 && miniblock_values_ % 32 == 0 && miniblock_values_ > 0 &&
         miniblock_values_ <= kMiniblockMax;
}

LACUNA_CLONED size_t Differences::ReadAtLeast(size_t count, uint64_t* __restrict out) {
  size_t done = 0;
  if (left_ > 0 && !std::exchange(has_given_first_, true)) {
    out[done++] = 0;
    --left_;
  }
  alignas(64) std::array<uint32_t, kMiniblockMax> narrow;
  while (done < count && left_ > 0) {
    if (widths_.empty()) {
      if (!ReadZigzag(rest_, least_) || rest_.size() < miniblocks_) return 0;
      widths_ = rest_.substr(0, miniblocks_);
      rest_.remove_prefix(miniblocks_);
    }
    const size_t width = static_cast<uint8_t>(widths_.front());
    widths_.remove_prefix(1);
    const size_t values = std::min<uint64_t>(miniblock_values_, left_);
    const size_t bytes = ((values * width) + 7) / 8;
    if (width > value_bits_ || bytes > rest_.size()) return 0;
    const uint64_t least = least_;
    if (width <= 32) {
      Unpacker(static_cast<uint32_t>(width))(rest_.data(), values, narrow.data());
      for (size_t i = 0; i < values; ++i) out[done + i] = least + narrow[i];
    } else {
      for (size_t i = 0; i < values; ++i) {
        unsigned __int128 bits = 0;
        std::memcpy(&bits, rest_.data() + (i * width / 8), sizeof bits);
        const auto low = static_cast<uint64_t>(bits >> (i * width % 8));
        out[done + i] = least + (low & (~uint64_t{0} >> (64 - width)));
      }
    }
    rest_.remove_prefix(bytes);
    left_ -= values;
    done += values;
  }
  uint64_t value = value_;
#pragma GCC unroll 8
  for (size_t i = 0; i < done; ++i) out[i] = value += out[i];
  value_ = value;
  return done;
}

LACUNA_CLONED bool IsAscii(std::string_view bytes) {
  uint8_t all = 0;
  for (const char byte : bytes) all |= static_cast<uint8_t>(byte);
  return all < 0x80;
}

}  // namespace lacuna::query::simd
