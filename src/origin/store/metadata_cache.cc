#include "origin/store/metadata_cache.h"

namespace lacuna::origin {
namespace {

constexpr uint64_t kEntryOverheadBytes = 320;

}  // namespace

MetadataCache::MetadataCache(BlobStore& store, uint64_t bytes_max, Duration idle_max)
    : store_(store), items_(bytes_max, idle_max) {}

MetadataCache::Item MetadataCache::Find(const std::string& table, const BlobId& blob) {
  const MutexLock lock(mutex_);
  const Item* found = items_.Find({table, blob});
  return found ? *found : nullptr;
}

MetadataCache::Item MetadataCache::Load(const std::string& table, const BlobId& blob) {
  const MutexLock loading(loading_[blob.digest.Prefix() % loading_.size()]);
  if (Item cached = Find(table, blob)) return cached;
  const Result<std::string> bytes = store_.ReadMetadata(table, blob);
  if (!bytes) return nullptr;
  auto item = std::make_shared<std::string>();
  net::AppendMetadataItem(*item, {net::ItemState::kHere, net::Compress(*bytes)});
  const MutexLock lock(mutex_);
  items_.Put({table, blob}, item, item->size() + kEntryOverheadBytes);
  return item;
}

}  // namespace lacuna::origin
