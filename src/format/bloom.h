// Bloom filters of a column, one for each row group, as a filter file (filter_file.h) has them.
//
// Bounds can't rule out an id that lies between others, and these can. All of a column's filters
// are cut into the same number of *pieces*. A key's bits lie in the same piece of each, and those
// are stored together as one chunk, so a search fetches one small chunk for the whole file.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "format/bounds.h"

namespace lacuna::format {

// What stands for a value. Stored filters depend on these, so they must never change.
uint64_t BloomKey(std::string_view text);
inline uint64_t BloomKey(Int128 number) {
  const auto mix = [](uint64_t bits) {  // SplitMix64's finalizer
    bits = (bits ^ (bits >> 30U)) * 0xBF58476D1CE4E5B9;
    bits = (bits ^ (bits >> 27U)) * 0x94D049BB133111EB;
    return bits ^ (bits >> 31U);
  };
  return mix(static_cast<uint64_t>(number) + mix(static_cast<uint64_t>(number >> 64U)));
}

uint64_t BloomPiecesFor(uint64_t rows, uint64_t row_groups);
uint32_t BloomPieceOf(uint64_t key, uint64_t pieces);

// One row group's filter. Keys may repeat. About 1 in 200 other keys passes for one of them.
std::string MakeBloom(std::span<const uint64_t> keys, uint64_t pieces);

// `slices` has the same one of `pieces` equal parts of each row group's filter.
std::string EncodeBloomPiece(const Digest& file, std::span<const std::string> slices,
                             uint64_t pieces);

class BloomPiece {
 public:
  // `bytes` ends with an encoded piece, and must outlive this. One that is malformed, or is of
  // another file, rules out nothing.
  BloomPiece(std::string_view bytes, const Digest& file, size_t row_groups);

  // For a key that belongs in this piece.
  bool MayHave(size_t row_group, uint64_t key) const;

 private:
  std::vector<std::string_view> slices_;  // by row group
  uint64_t pieces_ = 0;
};

// The name under which a filter file has a column's filters. No table's column can have it.
std::string FilterColumnName(std::string_view column);

}  // namespace lacuna::format
