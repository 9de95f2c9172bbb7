#include "origin/commit/page_cache.h"

namespace lacuna::origin {

format::PagePtr PageCache::Find(const Digest& id) {
  const MutexLock lock(mutex_);
  const format::PagePtr* const page = pages_.Find(id);
  return page == nullptr ? nullptr : *page;
}

void PageCache::Keep(const format::PagePtr& page) {
  const MutexLock lock(mutex_);
  pages_.Put(page->id(), page, page->memory_bytes());
}

Error PageCache::View::Unreadable(const Digest& id) {
  ++failures_;
  return Fail(Code::kMissing, Reason::kBlobsMissing, "no origin that answers has {} of table {}",
              id.Hex(), table_);
}

Result<std::vector<format::PagePtr>> PageCache::View::Load(std::span<const Digest> ids) {
  std::vector<format::PagePtr> pages;
  std::vector<Digest> wanted;
  for (const Digest& id : ids) {
    const auto drafted = drafted_.find(id);
    pages.push_back(drafted == drafted_.end() ? cache_.Find(id) : drafted->second);
    if (!pages.back()) wanted.push_back(id);
  }
  if (wanted.empty()) return pages;
  const auto fetched = cache_.fetcher_.Metadata(table_, BlobKind::kPage, wanted);
  for (size_t i = 0; i < ids.size(); ++i) {
    if (pages[i]) continue;
    const auto bytes = fetched.find(ids[i]);
    if (bytes == fetched.end()) return Unreadable(ids[i]);
    LACUNA_ASSIGN(pages[i], format::Page::Parse(bytes->second));
    cache_.Keep(pages[i]);
  }
  return pages;
}

Result<std::string> PageCache::View::Footer(const Digest& file) {
  auto fetched = cache_.fetcher_.Metadata(table_, BlobKind::kFile, {&file, 1});
  if (fetched.empty()) return Unreadable(file);
  return std::move(fetched.begin()->second);
}

void PageCache::View::KeepDrafted() {
  for (const auto& [id, page] : drafted_) cache_.Keep(page);
}

}  // namespace lacuna::origin
