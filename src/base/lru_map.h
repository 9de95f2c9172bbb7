#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <ranges>
#include <utility>

namespace lacuna {

// A map that forgets its least recently used entries once their weights pass a limit.
// Not thread-safe.
template <typename Key, typename Value>
class LruMap {
 public:
  explicit LruMap(uint64_t weight_max) : weight_max_(weight_max) {}
  LruMap(const LruMap&) = delete;
  LruMap& operator=(const LruMap&) = delete;

  // Counts as a use. Null if the key is absent, and good until the next Put() or Clear().
  Value* Find(const Key& key) {
    const auto found = places_.find(key);
    if (found == places_.end()) return nullptr;
    entries_.splice(entries_.end(), entries_, found->second);
    return &found->second->value;
  }

  // Does not count as a use.
  bool Contains(const Key& key) const { return places_.contains(key); }

  // Replaces any entry of this key. One that is over the limit by itself empties the map.
  void Put(const Key& key, Value value, uint64_t weight) {
    if (const auto old = places_.find(key); old != places_.end()) Erase(old->second);
    places_.emplace(key, entries_.insert(entries_.end(), {key, std::move(value), weight}));
    weight_ += weight;
    while (weight_ > weight_max_) Erase(entries_.begin());
  }

  void Clear() {
    places_.clear();
    entries_.clear();
    weight_ = 0;
  }

  auto values() { return entries_ | std::views::transform(&Entry::value); }

 private:
  struct Entry {
    Key key;
    Value value;
    uint64_t weight = 0;
  };
  using Place = std::list<Entry>::iterator;

  void Erase(Place place) {
    weight_ -= place->weight;
    places_.erase(place->key);
    entries_.erase(place);
  }

  const uint64_t weight_max_;
  std::list<Entry> entries_;  // Least recently used first.
  std::map<Key, Place> places_;
  uint64_t weight_ = 0;
};

}  // namespace lacuna
