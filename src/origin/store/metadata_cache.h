// Roots, pages and footers as they go on the wire: checked and compressed once, sent many times.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string>
#include <utility>

#include "base/lru_map.h"
#include "base/mutex.h"
#include "origin/store/blob_store.h"

namespace lacuna::origin {

// Thread-safe. The least recently used items go first, and none stays for long unused.
class MetadataCache {
 public:
  using Item = std::shared_ptr<const std::string>;  // As net::AppendMetadataItem() writes it.

  // It saves work only while hosts ask for the same items, as they do for a while after a publish.
  MetadataCache(BlobStore& store, uint64_t bytes_max, Duration idle_max = std::chrono::minutes(10));

  // Never waits for the disk. Null unless it is cached.
  Item Find(const std::string& table, const BlobId& blob);
  // Null if this origin has no good copy. A herd that asks at once shares one read.
  Item Load(const std::string& table, const BlobId& blob);

 private:
  BlobStore& store_;
  std::array<Mutex, 16> loading_;  // By digest. Also bounds the footers being compressed.

  Mutex mutex_;
  LruMap<std::pair<std::string, BlobId>, Item> items_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::origin
