#include "mirror/store/recent_places.h"

namespace lacuna::mirror {

void RecentPlaces::Add(std::span<const PlaceChange> changes) {
  const MutexLock lock(mutex_);
  for (const PlaceChange& change : changes) {
    Entry& entry = places_[{change.hash_prefix, change.file_key, change.index}];
    entry = {entry.changes + 1, change.held};
  }
}

void RecentPlaces::Remove(std::span<const PlaceChange> changes) {
  for (const PlaceChange& change : changes) {
    const MutexLock lock(mutex_);
    const auto place = places_.find({change.hash_prefix, change.file_key, change.index});
    // A damaged log can list what was never added.
    if (place != places_.end() && --place->second.changes == 0) places_.erase(place);
  }
}

void RecentPlaces::Clear() {
  const MutexLock lock(mutex_);
  places_.clear();
}

RecentPlaces::OfHash RecentPlaces::Find(uint64_t hash_prefix, size_t gained_max) const {
  const MutexLock lock(mutex_);
  OfHash found;
  for (auto place = places_.lower_bound(Key{hash_prefix, INT64_MAX, UINT32_MAX});
       place != places_.end() && found.gained.size() < gained_max; ++place) {
    const auto& [prefix, file_key, index] = place->first;
    if (prefix != hash_prefix) break;
    if (place->second.held) {
      found.gained.push_back({prefix, file_key, index, true});
    } else {
      ++found.lost;
    }
  }
  return found;
}

bool RecentPlaces::HasLost(uint64_t hash_prefix, int64_t file_key, uint32_t index) const {
  const MutexLock lock(mutex_);
  const auto place = places_.find(Key{hash_prefix, file_key, index});
  return place != places_.end() && !place->second.held;
}

size_t RecentPlaces::size() const {
  const MutexLock lock(mutex_);
  return places_.size();
}

}  // namespace lacuna::mirror
