// A table from keys to a few of their holders, in about 30 bytes a key. When it is full, it forgets
// the keys that it heard of longest ago.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "fill/peer/site/note.h"

namespace lacuna::fill::peer::site {

// Stands for a host. Zero is none.
using HostNumber = uint16_t;

class Holders {
 public:
  struct Entry {
    std::array<uint32_t, 2> key{};  // In halves, which spares padding.
    uint32_t told_at = 0;           // On the caller's clock, which starts at one.
    std::array<HostNumber, 4> hosts{};
  };

  explicit Holders(size_t entries_max) : entries_max_(entries_max) {}

  // Both are good until the next Add().
  Entry* Find(Key key);
  // Finds or makes the entry, which the caller must date. Those before `stale_before` make room.
  Entry& Add(Key key, uint32_t stale_before);

  size_t memory_bytes() const;

 private:
  // It grows a shard at a time, so that no growth holds up the host's links for long.
  static constexpr size_t kShards = 256;
  using Shard = std::vector<Entry>;

  static std::span<Entry> BucketOf(Shard& shard, Key key);
  static void Grow(Shard& shard);

  size_t entries_max_;
  std::vector<Shard> shards_;
};

}  // namespace lacuna::fill::peer::site
