#include "format/value_set.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/bytes.h"

namespace lacuna::format {
namespace {

constexpr unsigned kHashBits = 32;
constexpr unsigned kSpareBits = 8;
// So that a few values now leave room for those of the files that will be merged with this one.
constexpr unsigned kBitsMin = 16;

void SortDistinct(std::vector<uint32_t>& numbers) {
  std::ranges::sort(numbers);
  numbers.erase(std::ranges::unique(numbers).begin(), numbers.end());
}

std::string Encode(std::vector<uint32_t> hashes, unsigned bits) {
  for (uint32_t& hash : hashes) hash >>= kHashBits - bits;
  SortDistinct(hashes);
  ByteWriter out;
  out.U8(static_cast<uint8_t>(bits));
  out.Varint(hashes.size());
  uint32_t before = 0;
  for (const uint32_t prefix : hashes) out.Varint(prefix - std::exchange(before, prefix));
  return out.Take();
}

}  // namespace

uint32_t HashForValueSet(std::string_view text) {
  return static_cast<uint32_t>(FastHash(text) >> kHashBits);
}

std::string EncodeValueSet(std::vector<uint32_t> hashes) {
  SortDistinct(hashes);
  const auto bits = static_cast<unsigned>(std::bit_width(hashes.size())) + kSpareBits;
  return Encode(std::move(hashes), std::clamp(bits, kBitsMin, kHashBits));
}

std::string UniteValueSets(std::string_view a, std::string_view b) {
  std::vector<uint32_t> hashes;
  unsigned bits = kHashBits;
  for (const ValueSet& set : {ValueSet(a), ValueSet(b)}) {
    if (!set.known()) return "";
    bits = std::min(bits, set.bits_);
    for (const uint32_t prefix : set.prefixes_) hashes.push_back(prefix << (kHashBits - set.bits_));
  }
  std::string both = Encode(std::move(hashes), bits);
  return ValueSet(both).size() > kValueSetValuesMax ? "" : both;
}

ValueSet::ValueSet(std::string_view bytes) {
  ByteReader in(bytes);
  const unsigned bits = in.U8();
  if (bits == 0 || bits > kHashBits) return;
  prefixes_.resize(in.Count());
  uint64_t prefix = 0;
  for (uint32_t& next : prefixes_) {
    prefix += std::min<uint64_t>(in.Varint(), UINT32_MAX);
    next = static_cast<uint32_t>(prefix);
  }
  if (in.done() && prefix >> bits == 0) bits_ = bits;
}

bool ValueSet::MayHaveAny(std::span<const uint32_t> hashes) const {
  return !known() || std::ranges::any_of(hashes, [&](uint32_t hash) {
    return std::ranges::binary_search(prefixes_, hash >> (kHashBits - bits_));
  });
}

}  // namespace lacuna::format
