// A list of pieces that this host or a neighbour wants, and which of them this host can serve.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/hash.h"
#include "fill/piece.h"

namespace lacuna::fill::peer {

class Listing {
 public:
  Listing(std::string table, PieceKind kind, std::vector<Digest> hashes);

  const std::string& table() const { return table_; }
  PieceKind kind() const { return kind_; }
  const std::vector<Digest>& hashes() const { return hashes_; }
  const Digest& id() const { return id_; }

  std::optional<uint32_t> Find(const Digest& hash) const;
  bool Overlaps(const Listing& other) const;

  // The rest belongs to the loop.
  bool Has(uint32_t piece) const { return has_[piece]; }
  void SetHas(uint32_t piece, bool has);
  bool complete() const { return had_ == hashes_.size(); }
  // Stands in for the size of a piece until it has been read.
  uint64_t typical_bytes = 0;

 private:
  const std::string table_;
  const PieceKind kind_;
  const std::vector<Digest> hashes_;
  const Digest id_;
  std::vector<uint32_t> by_hash_;
  std::vector<bool> has_;
  size_t had_ = 0;
};

using ListingPtr = std::shared_ptr<Listing>;

}  // namespace lacuna::fill::peer
