// A list of pieces that this host or a neighbour wants.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/hash.h"
#include "fill/piece.h"

namespace lacuna::fill::peer {

// Immutable.
class Listing {
 public:
  Listing(std::string table, PieceKind kind, std::vector<Digest> hashes);

  const std::string& table() const { return table_; }
  PieceKind kind() const { return kind_; }
  bool chunks() const { return kind_ == PieceKind::kChunk; }
  const std::vector<Digest>& hashes() const { return hashes_; }
  uint32_t size() const { return static_cast<uint32_t>(hashes_.size()); }
  const Digest& id() const { return id_; }

  std::optional<uint32_t> Find(const Digest& hash) const;
  bool Overlaps(const Listing& other) const;
  // For an announcement: the lowest keys, so that lists which overlap are sampled alike.
  std::vector<uint64_t> SampleKeys() const;

 private:
  const std::string table_;
  const PieceKind kind_;
  const std::vector<Digest> hashes_;
  const Digest id_;
  std::vector<uint32_t> by_hash_;
};

using ListingPtr = std::shared_ptr<const Listing>;

}  // namespace lacuna::fill::peer
