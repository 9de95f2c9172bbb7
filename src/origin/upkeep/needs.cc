#include "origin/upkeep/needs.h"

namespace lacuna::origin {

Needs::Entry& Needs::Refer(const BlobId& blob, std::vector<BlobId>& changed) {
  Entry& entry = *nodes_.try_emplace(blob).first;
  if (entry.second.references++ > 0) return entry;
  changed.push_back(blob);
  if (blob.kind == BlobKind::kPage) unread_.insert(blob.digest);
  return entry;
}

void Needs::Add(const Tip& version, std::vector<BlobId>& changed) {
  const bool is_new = versions_.emplace(version.number, version.root).second;
  LACUNA_CHECK(is_new);
  Refer({BlobKind::kPage, version.root}, changed);
}

void Needs::Read(const Reader& reader, std::vector<BlobId>& changed) {
  LinksById known;
  for (std::vector<Digest> next(unread_.begin(), unread_.end()); !next.empty();) {
    std::vector<Digest> unknown = next;
    std::erase_if(unknown, [&](const Digest& page) { return known.contains(page); });
    if (!unknown.empty()) known.merge(reader(unknown));
    for (const Digest& page : std::exchange(next, {})) {
      const auto found = known.extract(page);
      if (!found) continue;
      const PageLinks& links = *found.mapped();
      auto children = std::make_unique<std::vector<Entry*>>();
      children->reserve(links.pages.size() + links.files.size());
      for (const Digest& child : links.pages) {
        children->push_back(&Refer({BlobKind::kPage, child}, changed));
        if (children->back()->second.references == 1) next.push_back(child);
      }
      for (const Digest& file : links.files) {
        children->push_back(&Refer({BlobKind::kFile, file}, changed));
      }
      nodes_.at({BlobKind::kPage, page}).children = std::move(children);
      unread_.erase(page);
    }
  }
}

void Needs::Remove(uint64_t number, std::vector<BlobId>& changed) {
  std::vector<Entry*> released = {&*nodes_.find({BlobKind::kPage, versions_.at(number)})};
  versions_.erase(number);
  while (!released.empty()) {
    const BlobId blob = released.back()->first;
    Node& node = released.back()->second;
    released.pop_back();
    LACUNA_CHECK(node.references > 0);
    if (--node.references > 0) continue;
    if (node.children)
      released.insert(released.end(), node.children->begin(), node.children->end());
    if (blob.kind == BlobKind::kPage) unread_.erase(blob.digest);
    changed.push_back(blob);
    nodes_.erase(blob);
  }
}

LinksById Needs::LinksOf(std::span<const Digest> pages) const {
  LinksById known;
  for (const Digest& page : pages) {
    const auto found = nodes_.find({BlobKind::kPage, page});
    if (found == nodes_.end() || !found->second.children) continue;
    auto links = std::make_shared<PageLinks>();
    for (const Entry* const child : *found->second.children) {
      const auto& [kind, digest] = child->first;
      (kind == BlobKind::kPage ? links->pages : links->files).push_back(digest);
    }
    known[page] = std::move(links);
  }
  return known;
}

}  // namespace lacuna::origin
