#include "origin/store/metadata_cache.h"

namespace lacuna::origin {
namespace {

constexpr uint64_t kEntryOverheadBytes = 320;

}  // namespace

MetadataCache::Item MetadataCache::Find(const std::string& table, const BlobId& blob) {
  const std::scoped_lock lock(mutex_);
  const auto found = index_.find({table, blob});
  if (found == index_.end()) return nullptr;
  recent_.splice(recent_.begin(), recent_, found->second);
  return found->second->second;
}

MetadataCache::Item MetadataCache::Load(const std::string& table, const BlobId& blob) {
  const std::scoped_lock loading(loading_[blob.digest.Prefix() % loading_.size()]);
  if (Item cached = Find(table, blob)) return cached;
  const Result<std::string> bytes = store_.ReadMetadata(table, blob);
  if (!bytes) return nullptr;
  auto item = std::make_shared<std::string>();
  net::AppendMetadataItem(*item, {net::ItemState::kHere, net::Compress(*bytes)});
  Insert({table, blob}, item);
  return item;
}

void MetadataCache::Insert(const Key& key, const Item& item) {
  const std::scoped_lock lock(mutex_);
  index_[key] = recent_.emplace(recent_.begin(), key, item);
  bytes_ += item->size() + kEntryOverheadBytes;
  while (bytes_ > bytes_max_) {
    bytes_ -= recent_.back().second->size() + kEntryOverheadBytes;
    index_.erase(recent_.back().first);
    recent_.pop_back();
  }
}

}  // namespace lacuna::origin
