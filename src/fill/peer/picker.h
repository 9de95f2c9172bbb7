// Chooses which piece to ask a neighbour for.
//
// A scan overlaps its fill only if pieces arrive roughly in order. But hosts that fetch in the same
// order have nothing to give each other. So each host has an order of its own, near the true one.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "net/rendezvous_wire.h"

namespace lacuna::fill::peer {

// A set of pieces, held in the order of the picker that made it.
class PieceBits {
 private:
  friend class Picker;
  std::vector<uint64_t> words_;
};

class Picker {
 public:
  // At first every piece is wanted.
  Picker(uint32_t pieces, uint64_t seed);

  PieceBits NoPieces() const;
  void Mark(PieceBits& bits, uint32_t piece, bool present) const;
  void SetWanted(uint32_t piece, bool wanted) { Mark(wanted_, piece, wanted); }
  bool IsWanted(uint32_t piece) const;

  // The first wanted piece among `offered`.
  std::optional<uint32_t> Pick(const PieceBits& offered) const;
  // The wanted pieces that are in none of `offers`.
  net::PieceSet Unoffered(std::span<const PieceBits* const> offers) const;

 private:
  std::vector<uint32_t> pieces_;  // By rank.
  std::vector<uint32_t> ranks_;   // By piece.
  PieceBits wanted_;
};

}  // namespace lacuna::fill::peer
