#include "query/scan/tree_walk.h"

#include <algorithm>
#include <set>
#include <utility>

#include "format/excerpt.h"
#include "format/parts.h"
#include "query/prune/listed_values.h"
#include "query/scan/file_names.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

// Bounds the pages that one step opens, and so the size of the queue.
constexpr uint64_t kFilesOpenedMax = 8192;
constexpr size_t kFewPages = 8;
// Rows that are only counted are shared out among threads in pieces of this size.
constexpr uint64_t kCountedRowsMax = uint64_t{1} << 25;

// Zero past the last, so that such a test is never taken for proven.
uint64_t Bit(size_t place) { return place < 64 ? uint64_t{1} << place : 0; }

std::vector<size_t> SlotsIn(const duck::Expression& expression) {
  std::vector<size_t> slots;
  ForEachReference(expression, [&](size_t slot) { slots.push_back(slot); });
  return slots;
}

class SourcePages : public format::PageSource {
 public:
  SourcePages(Source& source, const std::string& table) : source_(source), table_(table) {}
  Result<std::vector<format::PagePtr>> Load(std::span<const Digest> ids) override {
    return source_.Pages(table_, ids);
  }

 private:
  Source& source_;
  const std::string& table_;
};

}  // namespace

bool TreeWalk::PlaceOrder::operator()(const Place& a, const Place& b) const {
  if (ranking(a.first, b.first)) return true;
  return !ranking(b.first, a.first) && a.first_row < b.first_row;
}

TreeWalk::TreeWalk(duck::ClientContext& context, const ScanShape& shape,
                   const std::optional<SortKey>& key)
    : query_(QueryState::Of(context)),
      shape_(shape),
      ranking_(key ? key->ranking : Ranking{}),
      bounds_(shape.slots.size()),
      queue_(PlaceOrder{ranking_}) {
  for (const auto& [slot, filter] : shape.filters) {
    const auto condition = filter->ToExpression(*Reference(shape.slots[slot].type, slot));
    tests_.push_back({CompileFilePredicate(context, *condition), {slot}});
  }
  for (const Condition& condition : shape.conditions) {
    tests_.push_back({CompileFilePredicate(context, *condition), SlotsIn(*condition)});
  }
  if (key) {
    key_ = CompileBounds(context, *key->value);
    if (!key_) key_ = [](SlotBounds) { return format::Bounds{}; };
    key_slots_ = SlotsIn(*key->value);
  }
  for (const Slot& slot : shape.slots) {
    if (slot.column != nullptr && !slot.file_names)
      format::AddStoredNames(*slot.column, stored_names_);
  }
  const format::Tree& tree = shape.table->root->tree;
  if (tree.files) AddNode(format::TreeNode(tree), 0, 0);
}

TreeWalk::Batch TreeWalk::Next(const Amount& amount) {
  Batch batch;
  uint64_t rows = 0;
  while (!queue_.empty() && (batch.row_groups.size() < amount.row_groups || rows < amount.rows)) {
    query_.ThrowIfStopped();
    const uint64_t footer_bytes = footer_bytes_loaded_ - footer_bytes_given_;
    if (!queue_.begin()->second.node) {
      rows += queue_.begin()->second.row_group.rows;
      Give(queue_.begin(), batch);
    } else if (footer_bytes <= amount.footer_bytes) {
      const uint64_t taken = batch.row_groups.size();
      OpenFront({amount.row_groups - std::min(amount.row_groups, taken),
                 amount.rows - std::min(amount.rows, rows), amount.footer_bytes - footer_bytes});
    } else {
      // With a key, some of these are out of turn. That costs reads, but frees their footers.
      for (auto item = queue_.begin(); item != queue_.end();) {
        item = item->second.node ? std::next(item) : Give(item, batch);
      }
      footer_bytes_given_ = footer_bytes_loaded_;
      if (!batch.row_groups.empty()) break;
    }
  }
  return batch;
}

TreeWalk::Queue::iterator TreeWalk::Give(Queue::iterator item, Batch& batch) {
  batch.row_groups.push_back(std::move(item->second.row_group));
  if (ranking_(batch.last, item->second.last)) batch.last = item->second.last;
  return queue_.erase(item);
}

void TreeWalk::StopAt(const Rank& rank, bool keep_ties, uint64_t ties_kept_before) {
  stop_ = rank;
  ties_kept_before_ = keep_ties ? UINT64_MAX : ties_kept_before;
  while (!queue_.empty() && IsPastStop(queue_.rbegin()->first)) {
    queue_.erase(std::prev(queue_.end()));
  }
}

bool TreeWalk::FootersFit(uint64_t bytes_max) {
  while (true) {
    size_t subtrees = 0;
    uint64_t bytes = 0;
    for (const auto& [place, item] : queue_) {
      if (!item.node) continue;
      subtrees += item.node->file() ? 0 : 1;
      bytes += item.node->file() ? item.node->file()->footer_size : 0;
    }
    if (bytes > bytes_max || subtrees > kFewPages) return false;
    if (subtrees == 0) return true;
    std::vector<Item> opened;
    std::erase_if(queue_, [&](const auto& entry) {
      const bool subtree = entry.second.node && !entry.second.node->file();
      if (subtree) opened.push_back(entry.second);
      return subtree;
    });
    OpenSubtrees(opened);
  }
}

bool TreeWalk::MayBeat(const Rank& rank, uint64_t ties_kept_before) const {
  if (queue_.empty()) return false;
  const Place& next = queue_.begin()->first;
  return Beats(next.first, rank, next.first_row < ties_kept_before);
}

bool TreeWalk::MostMayBeat(const Rank& rank) const {
  int64_t balance = 0;
  for (const auto& [place, item] : queue_) {
    balance += static_cast<int64_t>(item.row_group.rows) * (ranking_(place.first, rank) ? 1 : -1);
  }
  return balance > 0;
}

bool TreeWalk::Beats(const Rank& first, const Rank& rank, bool keep_ties) const {
  return keep_ties ? !ranking_(rank, first) : ranking_(first, rank);
}

bool TreeWalk::IsPastStop(const Place& place) const {
  return stop_ && !Beats(place.first, *stop_, place.first_row < ties_kept_before_);
}

uint64_t TreeWalk::CertainRows() const {
  uint64_t rows = 0;
  for (const auto& [place, item] : queue_) {
    if (item.row_group.all_match && (item.node || item.row_group.file)) rows += item.row_group.rows;
  }
  return rows;
}

double TreeWalk::GrowthOfFiles() const {
  uint64_t left = 0;
  for (const auto& [place, item] : queue_) left += item.node ? item.node->files() : 0;
  return 1 +
         (static_cast<double>(left) / static_cast<double>(std::max<uint64_t>(files_opened_, 1)));
}

const std::vector<size_t>& TreeWalk::SlotsToJudge(uint64_t proven_tests) {
  const auto [known, is_new] = slots_to_judge_.try_emplace(proven_tests);
  if (!is_new) return known->second;
  std::set<size_t> slots(key_slots_.begin(), key_slots_.end());
  for (size_t i = 0; i < tests_.size(); ++i) {
    if ((proven_tests & Bit(i)) == 0) slots.insert(tests_[i].slots.begin(), tests_[i].slots.end());
  }
  std::ranges::copy_if(slots, std::back_inserter(known->second),
                       [&](size_t slot) { return shape_.slots[slot].column != nullptr; });
  return known->second;
}

std::optional<TreeWalk::Place> TreeWalk::Judge(Item& item) {
  RowGroup& row_group = item.row_group;
  row_group.all_match = true;
  for (size_t i = 0; i < tests_.size(); ++i) {
    if ((item.proven_tests & Bit(i)) == 0) {
      const Outcomes outcomes = tests_[i].predicate(bounds_);
      if (!outcomes.may_be_true) return std::nullopt;
      if (outcomes.always_true()) item.proven_tests |= Bit(i);
      row_group.all_match &= outcomes.always_true();
    }
    if (i < shape_.filters.size()) row_group.proven_filters |= item.proven_tests & Bit(i);
  }
  Place place = {.first_row = row_group.first_row};
  if (!key_) return place;
  const format::Bounds key = key_(bounds_);
  place.first = ranking_.FirstIn(key);
  item.last = ranking_.LastIn(key);
  if (IsPastStop(place)) return std::nullopt;
  return place;
}

void TreeWalk::AddNode(const format::TreeNode& node, uint64_t first_row, uint64_t proven_tests) {
  if (node.rows() == 0) return;
  for (const size_t slot : SlotsToJudge(proven_tests)) {
    const Slot& judged = shape_.slots[slot];
    bounds_[slot] = judged.file_names ? FileNameBounds(node) : node.BoundsOf(*judged.column);
  }
  Item item = {node, {.first_row = first_row, .rows = node.rows()}, {}, proven_tests};
  auto place = Judge(item);
  if (!place) return;
  if (!item.row_group.all_match ||
      (shape_.HasOutputs() && first_row + node.rows() > shape_.unused_rows)) {
    queue_.emplace(*std::move(place), std::move(item));
    return;
  }
  for (uint64_t row = 0; row < node.rows(); row += kCountedRowsMax) {
    const RowGroup counted = {.first_row = first_row + row,
                              .rows = std::min(kCountedRowsMax, node.rows() - row),
                              .all_match = true};
    queue_.emplace(Place{place->first, counted.first_row}, Item{std::nullopt, counted, item.last});
  }
}

void TreeWalk::AddRowGroups(const Item& opened, format::FooterPtr footer) {
  const format::TreeNode& node = *opened.node;
  const format::FileEntry& entry = *node.file();
  auto file = std::make_shared<ScanFile>(node, std::move(footer));
  for (const Slot& slot : shape_.slots) {
    if (slot.file_names) {
      file->columns.push_back(FindFileNames(*file));
      continue;
    }
    file->columns.push_back(
        slot.column ? format::SupplyingColumn(entry, *file->footer, *slot.column) : std::nullopt);
  }
  file->columns.emplace_back();
  std::vector<std::vector<format::Bounds>> bounds;
  const std::vector<size_t>& judged_slots = SlotsToJudge(opened.proven_tests);
  bounds.reserve(judged_slots.size());
  for (const size_t slot : judged_slots) {
    const Slot& judged = shape_.slots[slot];
    bounds.push_back(judged.file_names
                         ? FileNameBounds(*file, file->columns[slot])
                         : format::RowGroupBounds(entry, *file->footer, *judged.column));
  }
  uint64_t first_row = opened.row_group.first_row;
  uint64_t first_stored = 0;
  for (uint32_t index = 0; index < file->footer->row_group_count(); ++index) {
    const uint64_t stored = file->footer->rows(index);
    Item item = {.row_group = {file, index, first_row, stored},
                 .proven_tests = opened.proven_tests};
    if (!entry.marks.empty()) item.row_group.marks = entry.marks.Slice({first_stored, stored});
    item.row_group.rows -= item.row_group.marks.count();
    first_stored += stored;
    first_row += item.row_group.rows;
    if (item.row_group.rows == 0) continue;
    if (first_row <= shape_.unused_rows) item.row_group.file.reset();
    for (size_t i = 0; i < bounds.size(); ++i) {
      bounds_[judged_slots[i]] = std::move(bounds[i][index]);
    }
    if (auto place = Judge(item)) queue_.emplace(*std::move(place), std::move(item));
  }
}

// Opens the nodes among the first items, which would make up `amount` if nothing were ruled out.
// Subtrees go first, a level at a time, so that the footers can be loaded all together.
void TreeWalk::OpenFront(const Amount& amount) {
  std::vector<Queue::iterator> subtrees;
  std::vector<Queue::iterator> files;
  Amount seen = {.row_groups = 0};
  uint64_t file_count = 0;
  for (auto item = queue_.begin(); item != queue_.end(); ++item) {
    const auto& node = item->second.node;
    seen.rows += item->second.row_group.rows;
    seen.row_groups += node ? node->row_groups() : 1;
    if (node) {
      (node->file() ? files : subtrees).push_back(item);
      file_count += node->files();
      seen.footer_bytes += node->file() ? node->file()->footer_size : 0;
    }
    if ((seen.row_groups >= amount.row_groups && seen.rows >= amount.rows) ||
        seen.footer_bytes > amount.footer_bytes || file_count >= kFilesOpenedMax) {
      break;
    }
  }
  std::vector<Item> items;
  for (const auto& item : subtrees.empty() ? files : subtrees) {
    items.push_back(std::move(queue_.extract(item).mapped()));
  }
  if (subtrees.empty()) {
    OpenFiles(std::move(items));
  } else {
    OpenSubtrees(items);
  }
}

// Row groups are told apart by their first row, and counts are answered from the totals.
void TreeWalk::CheckRows(const Item& opened, uint64_t rows_found) {
  if (rows_found == opened.row_group.rows) return;
  query_.Check(Fail(Code::kCorrupt, Reason::kBadTree,
                    "version {} of {} counts {} rows in a part that has {}; publish it again",
                    shape_.table->root->number, shape_.table->root->table, opened.row_group.rows,
                    rows_found));
}

void TreeWalk::OpenSubtrees(const std::vector<Item>& subtrees) {
  std::vector<format::TreeNode> nodes;
  nodes.reserve(subtrees.size());
  for (const Item& item : subtrees) nodes.push_back(*item.node);
  SourcePages pages(query_.source(), shape_.table->root->table);
  const auto children = query_.Take(format::OpenNodes(nodes, pages));
  auto child = children.begin();
  for (const Item& item : subtrees) {
    uint64_t first_row = item.row_group.first_row;
    for (uint64_t files = 0; files < item.node->files() && child != children.end(); ++child) {
      AddNode(*child, first_row, item.proven_tests);
      first_row += child->rows();
      files += child->files();
    }
    CheckRows(item, first_row - item.row_group.first_row);
  }
}

void TreeWalk::OpenFiles(std::vector<Item> files) {
  const auto merged = std::ranges::stable_partition(files, [&](const Item& item) {
    return !shape_.HasFileNames() || !HasNamesInFooter(*item.node->file());
  });
  LoadFooters({files.begin(), merged.begin()}, false);
  LoadFooters(merged, true);
}

void TreeWalk::LoadFooters(std::span<const Item> files, bool with_parts) {
  if (files.empty()) return;
  std::vector<std::string> names = stored_names_;
  if (with_parts) names.insert(names.end(), {format::kPartsListName, format::kPartColumn});
  std::vector<format::FileEntry> entries;
  entries.reserve(files.size());
  for (const Item& item : files) {
    const format::FileEntry& file = *item.node->file();
    entries.push_back({.id = file.id,
                       .size = file.size,
                       .footer_size = file.footer_size,
                       .row_groups = file.row_groups,
                       .outline = with_parts ? std::nullopt : file.outline});
  }
  auto [footers, cost_bytes] =
      query_.Take(query_.source().Footers({shape_.table->root->table, entries, names, sample_}));
  footer_bytes_loaded_ += cost_bytes;
  files_opened_ += files.size();
  for (size_t i = 0; i < files.size(); ++i) {
    if (!footers[i]) continue;
    CheckRows(files[i], footers[i]->rows() - files[i].node->file()->marks.count());
    AddRowGroups(files[i], std::move(footers[i]));
  }
}

}  // namespace lacuna::query
