// The pages that an origin reads to draft appends.
#pragma once

#include <chrono>
#include <cstdint>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/lru_map.h"
#include "base/mutex.h"
#include "net/append.h"
#include "origin/replication/fetcher.h"

namespace lacuna::origin {

// Thread-safe. A batch mostly reads the pages that the one before it made.
class PageCache {
 public:
  // One table's pages, with those of drafts that no origin has yet. Not thread-safe.
  class View final : public net::AppendSource {
   public:
    View(PageCache& cache, std::string table) : cache_(cache), table_(std::move(table)) {}

    Result<std::vector<format::PagePtr>> Load(std::span<const Digest> ids) override;
    Result<std::string> Footer(const Digest& file) override;
    uint64_t failures() const { return failures_; }

    void AddDrafted(const format::PagePtr& page) { drafted_[page->id()] = page; }
    // Once the drafts are committed.
    void KeepDrafted();

   private:
    Error Unreadable(const Digest& id);

    PageCache& cache_;
    const std::string table_;
    std::unordered_map<Digest, format::PagePtr> drafted_;
    uint64_t failures_ = 0;
  };

  explicit PageCache(Fetcher& fetcher) : fetcher_(fetcher) {}

 private:
  static constexpr uint64_t kBytesMax = uint64_t{128} << 20;
  static constexpr Duration kIdleMax = std::chrono::seconds(3);

  format::PagePtr Find(const Digest& id);
  void Keep(const format::PagePtr& page);

  Fetcher& fetcher_;
  Mutex mutex_;
  LruMap<Digest, format::PagePtr> pages_ LACUNA_GUARDED_BY(mutex_){kBytesMax, kIdleMax};
};

}  // namespace lacuna::origin
