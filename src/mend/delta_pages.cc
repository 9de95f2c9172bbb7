#include "mend/delta_pages.h"

#include <algorithm>
#include <array>
#include <bit>
#include <limits>
#include <type_traits>

#include "base/bytes.h"

namespace lacuna::mend {
namespace {

constexpr size_t kMiniblocks = 4;  // in a block

uint64_t ZigZag(int64_t value) {
  return (static_cast<uint64_t>(value) << 1U) ^ (value < 0 ? ~uint64_t{0} : 0);
}

// The values' bits come to whole bytes.
template <typename Bits>
void Pack(std::span<const Bits> values, unsigned width, std::string& out) {
  std::array<uint64_t, 65> words;  // NOLINT(*-member-init): only what is written is read.
  size_t full = 0;
  uint64_t word = 0;
  unsigned used = 0;
  for (const uint64_t value : values) {
    word |= value << used;
    words[full] = word;
    used += width;
    // Without a branch, since the width differs from one miniblock to the next.
    const bool spills = used >= 64;
    used %= 64;
    full += static_cast<size_t>(spills);
    word = spills ? (value >> 1U) >> ((width - used - 1) % 64) : word;
  }
  out.append(reinterpret_cast<const char*>(words.data()), values.size() * width / 8);
}

template <typename Value>
void Encode(std::span<const Value> values, std::string& out) {
  using Bits = std::make_unsigned_t<Value>;  // Differences wrap around.
  constexpr size_t kMiniblock = sizeof(Value) * 8;
  constexpr size_t kBlock = kMiniblock * kMiniblocks;
  ByteWriter header;
  for (const size_t count : {kBlock, kMiniblocks, values.size()}) header.Varint(count);
  header.Varint(ZigZag(values.empty() ? 0 : values.front()));
  out += header.view();
  std::array<Bits, kBlock> steps{};
  for (size_t first = 1; first < values.size(); first += kBlock) {
    const size_t count = std::min(kBlock, values.size() - first);
    Value least = std::numeric_limits<Value>::max();
    for (size_t i = 0; i < count; ++i) {
      steps[i] = static_cast<Bits>(values[first + i]) - static_cast<Bits>(values[first + i - 1]);
      least = std::min(least, static_cast<Value>(steps[i]));
    }
    std::ranges::fill(std::span(steps).subspan(count), static_cast<Bits>(least));
    ByteWriter block;
    block.Varint(ZigZag(least));
    std::array<uint8_t, kMiniblocks> widths{};
    for (size_t mini = 0; mini < kMiniblocks; ++mini) {
      Bits any = 0;
      for (size_t i = 0; i < kMiniblock; ++i)
        any |= steps[(mini * kMiniblock) + i] -= static_cast<Bits>(least);
      widths[mini] = static_cast<uint8_t>(std::bit_width(any));
      block.U8(widths[mini]);
    }
    out += block.view();
    for (size_t mini = 0; mini < kMiniblocks; ++mini)
      Pack<Bits>(std::span(steps).subspan(mini * kMiniblock, kMiniblock), widths[mini], out);
  }
}

}  // namespace

void AppendDifferences(std::span<const int32_t> values, std::string& out) { Encode(values, out); }
void AppendDifferences(std::span<const int64_t> values, std::string& out) { Encode(values, out); }

}  // namespace lacuna::mend
