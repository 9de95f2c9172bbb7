#include "net/schedule/wants.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

#include "base/result.h"

namespace lacuna::net {
namespace {

constexpr uint32_t kWordBits = 64;

// Each group is put off by a random distance, up to this part of the list.
constexpr double kShufflePart = 0.1;
// Some groups are instead fetched at any earlier time. They then have many holders by the time
// everyone wants them, and the last ones do not have to spread from a single host.
constexpr double kEarlyPart = 0.25;

}  // namespace

void PieceBits::operator|=(const PieceBits& other) {
  for (size_t word = 0; word < words_.size(); ++word) words_[word] |= other.words_[word];
}

Wants::Wants(std::vector<uint64_t> costs, std::minstd_rand& random, std::vector<bool> joined)
    : costs_(std::move(costs)),
      total_cost_(std::reduce(costs_.begin(), costs_.end())),
      joined_(std::move(joined)),
      states_(size()),
      by_rank_(size()),
      wanted_(NoPieces()),
      missing_(size()) {
  LACUNA_CHECK(size() > 0 && size() - 1 <= UINT16_MAX);
  std::uniform_real_distribution<float> fraction;
  const double shuffle = std::max<double>(kWordBits, kShufflePart * size());
  joined_.resize(size());
  std::vector<std::pair<double, float>> keys(size());
  double group_key = 0;
  for (uint32_t piece = 0; piece < size(); ++piece) {
    if (!joined_[piece]) {
      group_key = piece + (shuffle * fraction(random));
      if (fraction(random) < kEarlyPart) group_key *= fraction(random);
    }
    keys[piece] = {group_key, joined_[piece] ? fraction(random) : 0.5F};
  }
  std::iota(by_rank_.begin(), by_rank_.end(), 0);
  std::ranges::sort(by_rank_, {}, [&](uint16_t piece) { return keys[piece]; });
  for (uint32_t rank = 0; rank < size(); ++rank) {
    states_[by_rank_[rank]].rank = static_cast<uint16_t>(rank);
    Update(by_rank_[rank]);
  }
}

void Wants::Expect(uint32_t piece) {
  ++states_[piece].expected;
  Update(piece);
}

void Wants::GiveUp(uint32_t piece) {
  LACUNA_CHECK(states_[piece].expected > 0);
  --states_[piece].expected;
  Update(piece);
}

bool Wants::Store(uint32_t piece) {
  if (std::exchange(states_[piece].stored, true)) return false;
  --missing_;
  Update(piece);
  return true;
}

void Wants::Update(uint32_t piece) { Mark(wanted_, piece, wanted(piece)); }

PieceBits Wants::NoPieces() const {
  PieceBits bits;
  bits.words_.resize((size() + kWordBits - 1) / kWordBits);
  return bits;
}

void Wants::Mark(PieceBits& bits, uint32_t piece, bool present) const {
  const uint32_t rank = states_[piece].rank;
  uint64_t& word = bits.words_[rank / kWordBits];
  const uint64_t bit = uint64_t{1} << (rank % kWordBits);
  word = present ? word | bit : word & ~bit;
}

bool Wants::Has(const PieceBits& bits, uint32_t piece) const {
  const uint32_t rank = states_[piece].rank;
  return ((bits.words_[rank / kWordBits] >> (rank % kWordBits)) & 1U) != 0;
}

std::optional<uint32_t> Wants::Pick(const PieceBits& offered) const {
  for (size_t word = 0; word < wanted_.words_.size(); ++word) {
    if (const uint64_t both = wanted_.words_[word] & offered.words_[word]; both != 0) {
      return by_rank_[(word * kWordBits) + std::countr_zero(both)];
    }
  }
  return std::nullopt;
}

PieceSet Wants::WantedExcept(const PieceBits& offered) const {
  PieceSet pieces;
  for (size_t word = 0; word < wanted_.words_.size(); ++word) {
    for (uint64_t left = wanted_.words_[word] & ~offered.words_[word]; left != 0;
         left &= left - 1) {
      pieces.push_back(by_rank_[(word * kWordBits) + std::countr_zero(left)]);
    }
  }
  std::ranges::sort(pieces);
  return pieces;
}

}  // namespace lacuna::net
