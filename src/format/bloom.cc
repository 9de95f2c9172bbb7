#include "format/bloom.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>

#include "base/bytes.h"

namespace lacuna::format {
namespace {

constexpr uint64_t kBitsPerKey = 12;
// A piece also costs a search about 100 bytes of the footer, whether it is fetched or not.
constexpr uint64_t kPieceBytes = 16 << 10;
constexpr uint64_t kPiecesMax = 256;
// A row group's part of a piece is whole blocks, and rounding up must not waste much.
constexpr uint64_t kBlocksPerSliceMin = 8;

// A key sets one bit in each word of one block.
using Block = std::array<uint32_t, 8>;
constexpr uint64_t kBlockBits = 8 * sizeof(Block);

uint64_t ShareOf(uint64_t key, uint64_t count) { return ((key >> 32U) * count) >> 32U; }

Block BitsOf(uint64_t key) {
  const uint64_t places = key * 0x9E3779B97F4A7C15;
  Block bits{};
  for (size_t word = 0; word < bits.size(); ++word) {
    bits[word] = uint32_t{1} << ((places >> (24 + (5 * word))) & 31U);
  }
  return bits;
}

Block BlockAt(std::string_view blocks, uint64_t index) {
  Block block{};
  std::memcpy(block.data(), blocks.data() + (index * sizeof(Block)), sizeof(Block));
  return block;
}

// By linear counting, which is far quicker than sorting, and within a few percent.
uint64_t CountDistinct(std::span<const uint64_t> keys) {
  std::vector<uint64_t> words(std::bit_ceil((keys.size() / 32) + 1));
  const uint64_t size = 64 * words.size();
  for (const uint64_t key : keys) words[(key & (size - 1)) / 64] |= uint64_t{1} << (key % 64);
  uint64_t clear = size;
  for (const uint64_t word : words) clear -= std::popcount(word);
  const auto bits = static_cast<double>(size);
  return std::llround(bits * std::log(bits / static_cast<double>(clear)));
}

}  // namespace

uint64_t BloomKey(std::string_view text) { return FastHash(text); }

uint64_t BloomPiecesFor(uint64_t rows, uint64_t row_groups) {
  const uint64_t bits = rows * kBitsPerKey;
  const uint64_t by_slices = bits / std::max<uint64_t>(row_groups, 1) / kBlockBits;
  return std::clamp<uint64_t>(std::min(bits / 8 / kPieceBytes, by_slices / kBlocksPerSliceMin), 1,
                              kPiecesMax);
}

uint32_t BloomPieceOf(uint64_t key, uint64_t pieces) {
  return static_cast<uint32_t>(ShareOf(key, pieces));
}

std::string MakeBloom(std::span<const uint64_t> keys, uint64_t pieces) {
  if (keys.empty()) return {};
  const uint64_t blocks = pieces * (1 + (CountDistinct(keys) * kBitsPerKey / kBlockBits / pieces));
  std::string bloom(blocks * sizeof(Block), '\0');
  for (const uint64_t key : keys) {
    const uint64_t index = ShareOf(key, blocks);
    Block block = BlockAt(bloom, index);
    std::ranges::transform(block, BitsOf(key), block.begin(), std::bit_or());
    std::memcpy(bloom.data() + (index * sizeof(Block)), block.data(), sizeof(Block));
  }
  return bloom;
}

std::string EncodeBloomPiece(const Digest& file, std::span<const std::string> slices,
                             uint64_t pieces) {
  ByteWriter out;
  out.Hash(file);
  out.Varint(pieces);
  for (const std::string_view slice : slices) out.String(slice);
  out.U32(static_cast<uint32_t>(out.size()));
  return out.Take();
}

BloomPiece::BloomPiece(std::string_view bytes, const Digest& file, size_t row_groups) {
  if (bytes.size() < sizeof(uint32_t)) return;
  const size_t end = bytes.size() - sizeof(uint32_t);
  const uint32_t size = ByteReader(bytes.substr(end)).U32();
  if (size > end || row_groups > size) return;
  ByteReader in(bytes.substr(end - size, size));
  if (in.Hash() != file) return;
  pieces_ = in.Varint();
  slices_.resize(row_groups);
  for (std::string_view& slice : slices_) {
    slice = in.String();
    if (slice.size() % sizeof(Block) != 0) in.Reject();
  }
  if (!in.done() || pieces_ == 0 || pieces_ > kPiecesMax) slices_.clear();
}

bool BloomPiece::MayHave(size_t row_group, uint64_t key) const {
  if (row_group >= slices_.size()) return true;
  const uint64_t blocks = slices_[row_group].size() / sizeof(Block);
  if (blocks == 0) return false;
  const Block block = BlockAt(slices_[row_group], ShareOf(key, blocks * pieces_) % blocks);
  return std::ranges::equal(block, BitsOf(key),
                            [](uint32_t word, uint32_t bit) { return (word & bit) != 0; });
}

std::string FilterColumnName(std::string_view column) {
  return "\x01"
         "filter/" +
         std::string(column);
}

}  // namespace lacuna::format
