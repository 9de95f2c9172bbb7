#include "fill/peer/site/holders.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace lacuna::fill::peer::site {
namespace {

constexpr size_t kBucketEntries = 128;

auto Halves(Key key) { return std::bit_cast<std::array<uint32_t, 2>>(key); }

}  // namespace

Holders::Entry* Holders::Find(Key key) {
  if (shards_.empty()) return nullptr;
  for (Entry& entry : BucketOf(shards_[key % kShards], key)) {
    if (entry.told_at == 0) break;
    if (std::bit_cast<Key>(entry.key) == key) return &entry;
  }
  return nullptr;
}

Holders::Entry& Holders::Add(Key key, uint32_t stale_before) {
  if (Entry* known = Find(key)) return *known;
  shards_.resize(kShards);
  Shard& shard = shards_[key % kShards];
  if (shard.empty()) shard.resize(kBucketEntries);
  while (true) {
    Entry& oldest = *std::ranges::min_element(BucketOf(shard, key), {}, &Entry::told_at);
    if (oldest.told_at < std::max(stale_before, 1U) || 2 * shard.size() * kShards > entries_max_) {
      return oldest = {.key = Halves(key), .told_at = 1};
    }
    Grow(shard);
  }
}

size_t Holders::memory_bytes() const {
  size_t entries = 0;
  for (const Shard& shard : shards_) entries += shard.size();
  return entries * sizeof(Entry);
}

std::span<Holders::Entry> Holders::BucketOf(Shard& shard, Key key) {
  if (shard.empty()) return {};
  const size_t bucket = key / kShards % (shard.size() / kBucketEntries);
  return std::span(shard).subspan(bucket * kBucketEntries, kBucketEntries);
}

// Each bucket splits in two, so all fit.
void Holders::Grow(Shard& shard) {
  for (const Entry& entry : std::exchange(shard, Shard(2 * shard.size()))) {
    if (entry.told_at == 0) continue;
    const std::span<Entry> bucket = BucketOf(shard, std::bit_cast<Key>(entry.key));
    *std::ranges::find(bucket, 0U, &Entry::told_at) = entry;
  }
}

}  // namespace lacuna::fill::peer::site
