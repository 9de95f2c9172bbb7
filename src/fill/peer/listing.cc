#include "fill/peer/listing.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "fill/peer/message.h"

namespace lacuna::fill::peer {

Listing::Listing(std::string table, PieceKind kind, std::vector<Digest> hashes)
    : table_(std::move(table)),
      kind_(kind),
      hashes_(std::move(hashes)),
      id_(ListId(table_, kind_, hashes_)),
      by_hash_(hashes_.size()),
      has_(hashes_.size()) {
  std::iota(by_hash_.begin(), by_hash_.end(), 0);
  std::ranges::sort(by_hash_, {}, [this](uint32_t place) { return hashes_[place].Prefix(); });
}

std::optional<uint32_t> Listing::Find(const Digest& hash) const {
  const auto alike = std::ranges::equal_range(
      by_hash_, hash.Prefix(), {}, [this](uint32_t place) { return hashes_[place].Prefix(); });
  for (const uint32_t place : alike) {
    if (hashes_[place] == hash) return place;
  }
  return std::nullopt;
}

void Listing::SetHas(uint32_t piece, bool has) {
  if (has_[piece] == has) return;
  has_[piece] = has;
  had_ = has ? had_ + 1 : had_ - 1;
}

bool Listing::Overlaps(const Listing& other) const {
  return table_ == other.table_ && kind_ == other.kind_ &&
         std::ranges::any_of(other.hashes_, [&](const Digest& h) { return Find(h).has_value(); });
}

}  // namespace lacuna::fill::peer
