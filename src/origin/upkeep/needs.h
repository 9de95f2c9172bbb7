// Which blobs a set of versions needs, kept current at the cost of what each version changes. Pure.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <ranges>
#include <set>
#include <span>
#include <unordered_map>
#include <utility>
#include <vector>

#include "origin/catalog/records.h"
#include "origin/replication/graph.h"

namespace lacuna::origin {

// It counts, for each blob, the versions and needed pages that refer to it directly. So a page is
// read when it first becomes needed, and a subtree that versions share is never walked again. The
// counts are only in memory. Not thread-safe.
class Needs {
 public:
  // Leaves out what can't be read. It may add pages below those that it was asked for.
  using Reader = std::function<LinksById(const std::vector<Digest>& pages)>;

  Needs() = default;
  Needs(Needs&&) = default;
  Needs& operator=(Needs&&) = default;
  ~Needs() = default;

  // Each of these three appends the blobs that became needed, or ceased to be, to `changed`.
  void Add(const Tip& version, std::vector<BlobId>& changed);
  // Opens the needed pages that are still unread.
  void Read(const Reader& reader, std::vector<BlobId>& changed);
  void Remove(uint64_t number, std::vector<BlobId>& changed);

  // False while a page is unread: more blobs are needed.
  bool complete() const { return unread_.empty(); }
  bool Has(const BlobId& blob) const { return nodes_.contains(blob); }
  size_t size() const { return nodes_.size(); }
  auto blobs() const { return std::views::keys(nodes_); }
  const std::map<uint64_t, Digest>& versions() const { return versions_; }  // Roots, by number.
  // Those of `pages` that it has read, without their levels.
  LinksById LinksOf(std::span<const Digest> pages) const;

 private:
  struct Node;
  using Entry = std::pair<const BlobId, Node>;
  struct Node {
    uint64_t references = 0;
    std::unique_ptr<std::vector<Entry*>> children;  // Null unless it is a page that has been read.
  };

  Entry& Refer(const BlobId& blob, std::vector<BlobId>& changed);

  std::map<uint64_t, Digest> versions_;
  std::unordered_map<BlobId, Node, BlobHash> nodes_;
  std::set<Digest> unread_;
};

}  // namespace lacuna::origin
