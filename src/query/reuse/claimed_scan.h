// Lists a scan's row groups, but passes over the pages and files that an earlier query has listed.
//
// Each of those has a claim in the ReuseStore, which says that its chunks are all still held, and
// whose note is its outline in the merge tree. So a query on the next version opens only the pages
// that have changed. journal/standing-claims.md gives the reasons.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "query/reuse/key.h"
#include "query/reuse/merge_tree.h"
#include "query/scan/tree_walk.h"

namespace lacuna::query {

// For one thread.
class ClaimedScan {
 public:
  // kNone opens every page, and can still make claims.
  enum class Trust : uint8_t { kClaims, kNone };

  // Null if there is no store, if the table is small, or if the scan's row groups may depend on
  // more than the table's pages.
  static std::unique_ptr<ClaimedScan> For(duck::ClientContext& context, const ScanShape& shape,
                                          Trust trust);
  ClaimedScan(const ClaimedScan&) = delete;
  ClaimedScan& operator=(const ClaimedScan&) = delete;

  // As ListRowGroups, for the row groups that it has neither given before nor passes over.
  std::optional<std::vector<RowGroup>> List();
  bool passes_over() const;

  // Of what it passes over, and of `listed`, which has all that List() has given, in order.
  // `places` gets the place of each of those among the tree's strips.
  MergeTree TreeWith(std::span<const RowGroup> listed, std::vector<size_t>& places);
  // The next List() opens the pages and files in whose outlines these strips of that tree lie.
  void Open(std::span<const size_t> strips);
  // What it passes over has this much for QueryState::proven_bytes.
  uint64_t ProvenBytesPassedOver() const;

  // Call it with the last tree, once the fill of `listed` has evicted all that it will. It counts a
  // use of what it has passed over, and claims what it has opened. It does neither, and returns
  // false, if some of the former is no longer held.
  bool Settle(const MergeTree& tree, std::span<const RowGroup> listed);

 private:
  struct Visit {
    TreeWalk::Node node;
    Digest key;
    bool passed_over = false;
    std::vector<Strip> outline;  // These two are from its note.
    uint64_t proven_bytes = 0;

    uint64_t end_row() const { return node.first_row + node.tree_node.rows(); }
  };
  class Drafter;

  ClaimedScan(duck::ClientContext& context, ScanShape shape, Trust trust);
  bool MakeKeys();
  Digest KeyOf(const TreeWalk::Node& node) const;
  std::vector<bool> Judge(std::span<const TreeWalk::Node> nodes);
  std::vector<const Visit*> InOrder() const;

  duck::ClientContext& context_;
  QueryState& query_;
  const ScanShape shape_;
  const Trust trust_;
  Digest columns_;             // How the scan reads any file.
  std::vector<Digest> tests_;  // Its filters, and then its conditions.
  std::vector<Visit> visits_;  // Parents come before their children.
  std::optional<TreeWalk> walk_;
  std::vector<uint64_t> first_rows_;  // By strip of the last tree. An outline has its node's.
};

}  // namespace lacuna::query
