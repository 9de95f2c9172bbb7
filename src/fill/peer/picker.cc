#include "fill/peer/picker.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <random>

namespace lacuna::fill::peer {
namespace {

constexpr uint32_t kWordBits = 64;

// Each piece is put off by a random distance, up to this part of the list.
constexpr double kShufflePart = 0.1;
constexpr double kShufflePiecesMin = 64;
// Some pieces are instead fetched at any earlier time. They then have many holders by the time
// everyone wants them, and the last ones do not have to spread from a single host.
constexpr double kEarlyPart = 0.25;

}  // namespace

Picker::Picker(uint32_t pieces, uint64_t seed) : pieces_(pieces), ranks_(pieces) {
  std::mt19937_64 random(seed);
  std::uniform_real_distribution<double> fraction;
  const double shuffle = std::max(kShufflePiecesMin, kShufflePart * pieces);
  std::vector<double> keys(pieces);
  for (uint32_t piece = 0; piece < pieces; ++piece) {
    keys[piece] = piece + (shuffle * fraction(random));
    if (fraction(random) < kEarlyPart) keys[piece] *= fraction(random);
  }
  std::iota(pieces_.begin(), pieces_.end(), 0);
  std::ranges::sort(pieces_, {}, [&](uint32_t piece) { return keys[piece]; });
  for (uint32_t rank = 0; rank < pieces; ++rank) ranks_[pieces_[rank]] = rank;

  wanted_ = NoPieces();
  for (uint32_t piece = 0; piece < pieces; ++piece) SetWanted(piece, true);
}

PieceBits Picker::NoPieces() const {
  PieceBits bits;
  bits.words_.resize((pieces_.size() + kWordBits - 1) / kWordBits);
  return bits;
}

void Picker::Mark(PieceBits& bits, uint32_t piece, bool present) const {
  uint64_t& word = bits.words_[ranks_[piece] / kWordBits];
  const uint64_t bit = uint64_t{1} << (ranks_[piece] % kWordBits);
  word = present ? word | bit : word & ~bit;
}

bool Picker::IsWanted(uint32_t piece) const {
  return ((wanted_.words_[ranks_[piece] / kWordBits] >> (ranks_[piece] % kWordBits)) & 1U) != 0;
}

std::optional<uint32_t> Picker::Pick(const PieceBits& offered) const {
  for (size_t word = 0; word < wanted_.words_.size(); ++word) {
    if (const uint64_t both = wanted_.words_[word] & offered.words_[word]; both != 0) {
      return pieces_[(word * kWordBits) + std::countr_zero(both)];
    }
  }
  return std::nullopt;
}

net::PieceSet Picker::Unoffered(std::span<const PieceBits* const> offers) const {
  net::PieceSet unoffered;
  for (size_t word = 0; word < wanted_.words_.size(); ++word) {
    uint64_t left = wanted_.words_[word];
    for (const PieceBits* offer : offers) left &= ~offer->words_[word];
    for (; left != 0; left &= left - 1) {
      unoffered.push_back(pieces_[(word * kWordBits) + std::countr_zero(left)]);
    }
  }
  std::ranges::sort(unoffered);
  return unoffered;
}

}  // namespace lacuna::fill::peer
