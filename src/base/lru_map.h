#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <ranges>
#include <utility>

#include "base/clock.h"

namespace lacuna {

// A map that forgets its least recently used entries once their weights pass a limit.
// Each Put() also forgets those that have gone unused for `idle_max`, so that a steady flow of
// entries which are soon dead does not fill it. Not thread-safe.
template <typename Key, typename Value, Deadline (*Now)() = Clock::now>
class LruMap {
 public:
  explicit LruMap(uint64_t weight_max, Duration idle_max = Duration::max())
      : weight_max_(weight_max), idle_max_(idle_max) {}
  LruMap(const LruMap&) = delete;
  LruMap& operator=(const LruMap&) = delete;

  // Counts as a use. Null if the key is absent, and good until the map next changes.
  Value* Find(const Key& key) {
    const auto found = places_.find(key);
    if (found == places_.end()) return nullptr;
    entries_.splice(entries_.end(), entries_, found->second);
    found->second->used_at = Now();
    return &found->second->value;
  }

  // Does not count as a use.
  bool Contains(const Key& key) const { return places_.contains(key); }

  // Replaces any entry of this key. One that is over the limit by itself empties the map.
  void Put(const Key& key, Value value, uint64_t weight) {
    Erase(key);
    const Deadline now = Now();
    places_.emplace(key, entries_.insert(entries_.end(), {key, std::move(value), weight, now}));
    weight_ += weight;
    while (weight_ > weight_max_) Erase(entries_.begin());
    while (!entries_.empty() && now - entries_.front().used_at > idle_max_) Erase(entries_.begin());
  }

  void Erase(const Key& key) {
    if (const auto found = places_.find(key); found != places_.end()) Erase(found->second);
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
    Deadline used_at;
  };
  using Place = std::list<Entry>::iterator;

  void Erase(Place place) {
    weight_ -= place->weight;
    places_.erase(place->key);
    entries_.erase(place);
  }

  const uint64_t weight_max_;
  const Duration idle_max_;
  std::list<Entry> entries_;  // Least recently used first.
  std::map<Key, Place> places_;
  uint64_t weight_ = 0;
};

}  // namespace lacuna
