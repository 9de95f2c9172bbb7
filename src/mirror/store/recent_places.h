// The changes to chunks' places that the presence database has logged and not yet indexed, in
// memory, so that looking up a hash needs no write.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <tuple>
#include <vector>

#include "base/mutex.h"

namespace lacuna::mirror {

// One change to the index from hash to place.
struct PlaceChange {
  uint64_t hash_prefix = 0;
  int64_t file_key = 0;
  uint32_t index = 0;
  bool held = false;
};

// Thread-safe. It has the last change to each place, which overrules the index.
class RecentPlaces {
 public:
  void Add(std::span<const PlaceChange> changes);
  // The index has these now. They must be the oldest that were added.
  void Remove(std::span<const PlaceChange> changes);
  void Clear();

  struct OfHash {
    std::vector<PlaceChange> gained;  // Those in the newest files first.
    size_t lost = 0;                  // Counted only until `gained` is full.
  };
  OfHash Find(uint64_t hash_prefix, size_t gained_max) const;
  bool HasLost(uint64_t hash_prefix, int64_t file_key, uint32_t index) const;
  size_t size() const;

 private:
  using Key = std::tuple<uint64_t, int64_t, uint32_t>;
  struct Entry {
    uint32_t changes = 0;
    bool held = false;
  };

  mutable Mutex mutex_;
  std::map<Key, Entry, std::greater<>> places_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::mirror
