// Finds the row groups that a scan can't rule out, opening no more of the version tree than it
// must.
#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "query/prune/predicate.h"
#include "query/prune/ranking.h"
#include "query/scan/braids.h"
#include "query/scan/moved_rows.h"
#include "query/scan/scan_shape.h"

namespace lacuna::query {

struct SortKey {
  Condition value;  // of a type that IsOrdered
  Ranking ranking;
};

// Gives each row group at most once: in the table's order, or, with a key, the one that may hold
// the earliest row first. With a key, their rows may lie among each other. Not thread-safe.
class TreeWalk {
 public:
  // A batch ends once it has both this many row groups and this many rows. It also ends after
  // loading about this many bytes of footers (LoadedFooters::cost_bytes), since its row groups keep
  // them in memory.
  struct Amount {
    uint64_t row_groups = std::numeric_limits<uint64_t>::max();
    uint64_t rows = 0;
    uint64_t footer_bytes = 0;
  };
  struct Batch {
    std::vector<RowGroup> row_groups;
    Rank last;  // with a key, none of their rows comes after this
  };

  // A subtree or a file that the walk is about to open. Its rows are all in their files' order, and
  // no others stand among them.
  struct Node {
    format::TreeNode tree_node;
    Digest page;  // of a subtree
    uint64_t first_row = 0;
    uint64_t first_index = 0;
    uint64_t proven_tests = 0;

    // The scan's filters are numbered first, and then its conditions.
    bool Proves(size_t test) const { return test < 64 && ((proven_tests >> test) & 1) != 0; }
  };
  // Says of each node whether to pass over it.
  using Gate = std::function<std::vector<bool>(std::span<const Node>)>;

  // `shape` must outlive the walk. It may have a key or a gate, but not both.
  TreeWalk(duck::ClientContext& context, const ScanShape& shape,
           const std::optional<SortKey>& key = std::nullopt, Gate gate = {});

  // Takes up a node that it has passed over.
  void Open(const Node& node);

  // Empty only at the end.
  Batch Next(const Amount& amount);
  // From now on, leaves out whatever has no row before `rank`, or none at it either if `keep_ties`.
  // What begins before the table's row `ties_kept_before` keeps its ties in any case.
  void StopAt(const Rank& rank, bool keep_ties, uint64_t ties_kept_before = 0);

  // From now on it may leave out files whose footers the host lacks: see FooterRequest::sample.
  void TakeSample() { sample_ = true; }

  // Whether the footers that are still to be loaded are known to be within this size. It opens a
  // few pages at most to find out.
  bool FootersFit(uint64_t bytes_max);

  bool done() const { return queue_.empty(); }
  // Whether a row that is yet to be given may come before `rank`, or tie with it and lie before
  // that row of the table.
  bool MayBeat(const Rank& rank, uint64_t ties_kept_before) const;
  // Whether that is so of most of the rows that are yet to be given.
  bool MostMayBeat(const Rank& rank) const;
  // The rows yet to be given that are certain to be read, as far as the tree has been opened.
  uint64_t CertainRows() const;
  // The files that it has opened or may yet open, over those that it has opened.
  double GrowthOfFiles() const;
  uint64_t footer_bytes_loaded() const { return footer_bytes_loaded_; }

 private:
  struct Place {
    Rank first;
    uint64_t first_row = 0;
  };
  struct PlaceOrder {
    Ranking ranking;
    bool operator()(const Place& a, const Place& b) const;
  };
  struct Item {
    std::optional<format::TreeNode> node;  // empty once it is a row group
    RowGroup row_group;                    // for a node, all but `file` and `index`
    Rank last;
    uint64_t proven_tests = 0;  // by place in tests_
    Rank first;
    uint64_t first_index = 0;  // see format/moves/moves.h
    bool only_loans = false;   // Its own rows are ruled out, but not all that stand among them.
    Digest page;               // of a subtree
    bool announced = false;    // The source has been told that it will be opened.

    bool is_file() const { return node && (only_loans || node->file() != nullptr); }
    bool is_subtree() const { return node && !is_file(); }
  };
  // The stored row groups that one step makes its units of.
  struct Sources {
    std::vector<Item> items;           // Each file's are together, and in order.
    std::vector<RowGroup> row_groups;  // of those
    std::map<size_t, std::pair<size_t, size_t>> by_lender;  // the first, and the end
  };
  // A filter or a condition.
  struct Test {
    Predicate predicate;
    std::vector<size_t> slots;
  };
  using Queue = std::map<Place, Item, PlaceOrder>;

  bool Beats(const Rank& first, const Rank& rank, bool keep_ties) const;
  bool IsPastStop(const Place& place) const;
  // What is proven of a node holds for all below it, so those need only these slots' bounds.
  const std::vector<size_t>& SlotsToJudge(uint64_t proven_tests);
  // Judges the item's own rows by `bounds_`.
  void Judge(Item& item);
  Item JudgeNode(const format::TreeNode& node, uint64_t first_index, uint64_t proven_tests);
  std::vector<Item> JudgeRowGroups(const Item& opened, format::FooterPtr footer);
  void Widen(Item& item, const Item& other) const;
  void Enqueue(Item item);
  // Adds to `to_open`, unless the node is ruled out or its rows need only be counted.
  void AddNode(const format::TreeNode& node, const Digest& page, uint64_t first_index,
               uint64_t proven_tests, std::vector<Item>& to_open);
  void EnqueueUnlessPassedOver(std::vector<Item> nodes);
  // About what loading its footer adds to footer_bytes_loaded().
  uint64_t FooterBytes(const Item& item) const;
  // For a row group, or for a node that has only loans.
  void AddUnits(Item host, Sources& sources);
  std::vector<Snippet> SnippetsAt(const Item& host, const Sources& sources) const;
  void OpenFront(const Amount& amount);
  void AnnounceNext();
  void Announce(std::span<Item* const> files);
  void CheckRows(const Item& opened, uint64_t rows_found);
  void OpenSubtrees(const std::vector<Item>& subtrees);
  void OpenFiles(std::vector<Item> files);
  // Null for a file that a sample leaves out, or that has only loans.
  std::vector<format::FooterPtr> LoadFooters(std::span<const Item> files);
  Queue::iterator Give(Queue::iterator item, Batch& batch);

  QueryState& query_;
  const ScanShape& shape_;
  std::vector<Test> tests_;  // the filters first
  const Gate gate_;
  BoundsFunction key_;
  Ranking ranking_;
  std::vector<std::string> stored_names_;  // that the slots may have in files
  std::vector<size_t> key_slots_;
  std::map<uint64_t, std::vector<size_t>> slots_to_judge_;
  std::vector<format::Bounds> bounds_;  // by slot, of the item being judged

  MovedRows moved_;
  std::vector<Item> lenders_;  // as it lists them
  Queue queue_;
  std::optional<Rank> stop_;
  uint64_t ties_kept_before_ = 0;
  bool sample_ = false;
  uint64_t files_opened_ = 0;
  uint64_t footer_bytes_loaded_ = 0;
  uint64_t footer_bytes_given_ = 0;  // what had been loaded when the queue last had no row group
};

}  // namespace lacuna::query
