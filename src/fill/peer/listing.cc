#include "fill/peer/listing.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

#include "fill/peer/message.h"

namespace lacuna::fill::peer {

Listing::Listing(std::string table, PieceKind kind, std::vector<Digest> hashes)
    : table_(std::move(table)),
      kind_(kind),
      hashes_(std::move(hashes)),
      id_(ListId(table_, kind_, hashes_)),
      by_hash_(hashes_.size()) {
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

bool Listing::Overlaps(const Listing& other) const {
  return table_ == other.table_ && kind_ == other.kind_ &&
         std::ranges::any_of(other.hashes_, [&](const Digest& h) { return Find(h).has_value(); });
}

std::vector<uint64_t> Listing::SampleKeys() const {
  std::vector<uint64_t> keys;
  for (const uint32_t place : by_hash_ | std::views::take(net::kKeysMax)) {
    keys.push_back(hashes_[place].Prefix());
  }
  return keys;
}

}  // namespace lacuna::fill::peer
