// Which pieces of a download are still wanted, and which to ask a neighbour for next.
//
// A scan overlaps its fill only if pieces arrive roughly in order. But hosts that fetch in the same
// order have nothing to give each other. So each host has an order of its own, near the true one.
// It keeps each *group* together: neighbouring pieces that are of use only once all are there.
#pragma once

#include <cstdint>
#include <optional>
#include <random>
#include <vector>

namespace lacuna::net {

using PieceSet = std::vector<uint32_t>;  // Places in a list, in rising order.

// The cost of a piece whose length is known only on arrival.
inline constexpr uint64_t kUnknownPieceBytes = uint64_t{16} << 10U;

// A set of pieces, held in the order of the Wants that made it.
class PieceBits {
 public:
  void operator|=(const PieceBits& other);

 private:
  friend class Wants;
  std::vector<uint64_t> words_;
};

// A piece is wanted while it is neither stored nor expected from anywhere.
class Wants {
 public:
  // `costs` has the bytes that each piece should take on a link, for 1 to 65,536 pieces.
  // `joined` marks those that are in the same group as the one before, and may be empty.
  Wants(std::vector<uint64_t> costs, std::minstd_rand& random, std::vector<bool> joined = {});

  uint32_t size() const { return static_cast<uint32_t>(costs_.size()); }
  uint64_t cost(uint32_t piece) const { return costs_[piece]; }
  uint64_t total_cost() const { return total_cost_; }
  uint64_t mean_cost() const { return total_cost_ / size(); }
  bool joined(uint32_t piece) const { return joined_[piece]; }
  uint32_t missing() const { return missing_; }
  bool stored(uint32_t piece) const { return states_[piece].stored; }
  bool wanted(uint32_t piece) const { return !stored(piece) && states_[piece].expected == 0; }

  // These two come in pairs.
  void Expect(uint32_t piece);
  void GiveUp(uint32_t piece);
  // Returns false if it was stored already.
  bool Store(uint32_t piece);

  PieceBits NoPieces() const;
  void Mark(PieceBits& bits, uint32_t piece, bool present) const;
  bool Has(const PieceBits& bits, uint32_t piece) const;
  // The first wanted piece among `offered`.
  std::optional<uint32_t> Pick(const PieceBits& offered) const;
  PieceSet WantedExcept(const PieceBits& offered) const;

 private:
  struct State {
    uint16_t rank = 0;
    uint8_t expected = 0;
    bool stored = false;
  };

  void Update(uint32_t piece);

  const std::vector<uint64_t> costs_;
  const uint64_t total_cost_;
  std::vector<bool> joined_;
  std::vector<State> states_;
  std::vector<uint16_t> by_rank_;
  PieceBits wanted_;
  uint32_t missing_;
};

}  // namespace lacuna::net
