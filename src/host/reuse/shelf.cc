#include "host/reuse/shelf.h"

#include <ranges>

namespace lacuna::host {
namespace {

constexpr uint64_t kEntryOverheadBytes = 320;
constexpr uint64_t kValuesThatFitMin = 8;

}  // namespace

std::shared_ptr<const std::string> Shelf::Find(uid_t user, const Digest& key) {
  const MutexLock lock(mutex_);
  const Kept* kept = values_.Find({user, key});
  return kept != nullptr ? kept->entry.value : nullptr;
}

void Shelf::Keep(ShelfEntry entry, uint64_t epoch) {
  const uint64_t weight = entry.value->size() + kEntryOverheadBytes;
  if (weight > bytes_max_ / kValuesThatFitMin) return;
  const std::pair key(entry.user, entry.key);
  const MutexLock lock(mutex_);
  values_.Put(key, {std::move(entry), epoch}, weight);
  ++keeps_;
}

std::vector<ShelfEntry> Shelf::Newest(uint64_t epoch, uint64_t bytes) {
  std::vector<ShelfEntry> entries;
  uint64_t found_bytes = 0;
  const MutexLock lock(mutex_);
  for (const Kept& kept : values_.values() | std::views::reverse) {
    if (found_bytes >= bytes) break;
    if (kept.epoch != epoch) continue;
    entries.push_back(kept.entry);
    found_bytes += kept.entry.value->size();
  }
  return entries;
}

}  // namespace lacuna::host
