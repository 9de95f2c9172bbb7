// Some columns of a footer as they go on the wire (format/outline.h).
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <utility>

#include "base/lru_map.h"
#include "base/mutex.h"
#include "format/outline.h"
#include "origin/store/metadata_cache.h"
#include "origin/store/stored_parts.h"

namespace lacuna::origin {

// Thread-safe. It keeps recent footers taken apart, and the proofs last made of them.
class ProofCache {
 public:
  using Item = MetadataCache::Item;
  using Parts = std::shared_ptr<const format::FooterParts>;

  explicit ProofCache(uint64_t bytes_max);

  // These two never wait for the disk, and give null for what is not cached.
  Item Find(const std::string& table, const Digest& file, format::ColumnNames names);
  Parts FindParts(const std::string& table, const Digest& file);

  // Null if `read` gives no good copy of the footer. A herd that asks at once shares one read.
  Parts LoadParts(const std::string& table, const Digest& file,
                  const std::function<Result<std::string>()>& read, StoredParts* stored = nullptr);
  // From `stored` if that has the file's parts. Otherwise as LoadParts, which then stores them.
  Item Load(const std::string& table, const Digest& file, format::ColumnNames names,
            const std::function<Result<std::string>()>& read, StoredParts& stored);
  // Null if the proof is over `bytes_max` before it is compressed.
  Item Make(const std::string& table, const format::FooterParts& parts, format::ColumnNames names,
            uint64_t bytes_max = UINT64_MAX);

 private:
  Item Keep(const std::string& table, const Digest& name, std::string_view proof);

  std::array<Mutex, 16> loading_;  // By file. Also bounds the footers being parsed.

  Mutex mutex_;
  LruMap<std::pair<std::string, Digest>, Parts> parts_ LACUNA_GUARDED_BY(mutex_);
  LruMap<std::pair<std::string, Digest>, Item> items_ LACUNA_GUARDED_BY(mutex_);  // by ProofName
};

}  // namespace lacuna::origin
