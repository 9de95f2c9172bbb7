// The changes to chunks' places that the presence database has logged and not yet indexed, in
// memory, so that looking up a hash needs no write.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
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

// Thread-safe. It has the last change to each place, which overrules the index. The changes are in
// a few sorted runs, each at least twice as long as the next, so a fill of millions costs one sort.
class RecentPlaces {
 public:
  // In the order of the index, with one change for a place.
  using Run = std::shared_ptr<const std::vector<PlaceChange>>;

  // The changes at one moment.
  class View {
   public:
    explicit View(std::vector<Run> runs) : runs_(std::move(runs)) {}

    struct OfHash {
      std::vector<PlaceChange> gained;  // Those in the newest files first.
      size_t lost = 0;                  // Counted only until `gained` is full.
    };
    OfHash Find(uint64_t hash_prefix, size_t gained_max) const;
    bool HasLost(uint64_t hash_prefix, int64_t file_key, uint32_t index) const;

   private:
    std::vector<Run> runs_;  // The oldest first.
  };

  // In the order in which they were made.
  void Add(std::span<const PlaceChange> changes);
  // Makes one run of all changes so far, which stays as it is until it is dropped or sealed again.
  Run Seal();
  // The index has this run now.
  void Drop(const Run& sealed);
  void Clear();

  View Look() const;
  size_t size() const;

 private:
  std::vector<Run> runs() const;
  void Replace(std::vector<Run> runs);

  Mutex change_mutex_;  // Held over merges, which lookups do not wait for.
  Run sealed_ LACUNA_GUARDED_BY(change_mutex_);
  mutable Mutex mutex_;
  std::vector<Run> runs_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::mirror
