// A version's presence map, scaled down to a given width. It uses no network: a part of the version
// tree that this host does not hold is drawn as holes.

#include <algorithm>
#include <map>
#include <set>
#include <unordered_map>
#include <utility>

#include "base/mutex.h"
#include "base/parallel.h"
#include "base/text.h"
#include "format/file_entry.h"
#include "host/calls.h"

namespace lacuna::host {
namespace {

constexpr uint64_t kWidthDefault = 100;
constexpr uint64_t kWidthMax = 2000;
// How far back it looks for the version of which most is held.
constexpr uint64_t kNumbersTriedMax = 10'000;
constexpr size_t kVersionsTriedMax = 32;
constexpr size_t kLayoutsMax = 256;

class Painter {
 public:
  Painter(mirror::Mirror& mirror, const format::Root& root,
          std::span<const mirror::FilePresence> files, uint64_t width)
      : mirror_(mirror),
        root_(root),
        row_groups_(root.tree.summary.row_groups),
        width_(std::min(width, row_groups_)),
        held_(root.columns.size(), std::vector<uint64_t>(width_)) {
    for (const mirror::FilePresence& file : files) files_.emplace(file.id, &file);
    for (const format::Column& column : root_.columns) {
      column_changes_.insert(column.added_at);
      for (const auto& name : column.stored_names) column_changes_.insert({name.since, name.until});
    }
    if (root_.tree.files && width_ > 0) FindFiles(*root_.tree.files, 0);
  }

  Status Paint(size_t threads, const std::stop_token& stop) {
    return ParallelFor(placed_.size(), threads, [&](size_t index) -> Status {
      if (stop.stop_requested()) {
        return Fail(Code::kCancelled, Reason::kCancelled, "the client has gone");
      }
      PaintFile(placed_[index]);
      return {};
    });
  }

  // For each column and cell, the percentage of row groups held. Only none is 0, and only all 100.
  Json Columns() const {
    const MutexLock lock(mutex_);
    Json columns = Json::array();
    for (size_t column = 0; column < held_.size(); ++column) {
      if (root_.columns[column].partition) continue;  // It has no chunks.
      std::vector<uint64_t> cells;
      uint64_t total = 0;
      for (uint64_t cell = 0; cell < width_; ++cell) {
        const uint64_t held = held_[column][cell];
        const uint64_t percent = held * 100 / (FirstOfCell(cell + 1) - FirstOfCell(cell));
        cells.push_back(held == 0 ? 0 : std::max<uint64_t>(percent, 1));
        total += held;
      }
      columns.push_back(
          {{"name", root_.columns[column].name}, {"row_groups_held", total}, {"cells", cells}});
    }
    return columns;
  }

  uint64_t held_bytes() const { return held_bytes_; }

 private:
  struct PlacedFile {
    format::FileEntry entry;  // without its bounds
    const mirror::FilePresence* presence;
    uint64_t first_row_group;
  };

  uint64_t CellOf(uint64_t row_group) const { return row_group * width_ / row_groups_; }
  uint64_t FirstOfCell(uint64_t cell) const { return ((cell * row_groups_) + width_ - 1) / width_; }

  void FindFiles(const Digest& id, uint64_t first_row_group) {
    const format::PagePtr page = mirror_.GetPage(root_.table, id);
    if (page == nullptr) return;
    for (const format::Page::Child& child : page->children()) {
      FindFiles(child.page, first_row_group);
      first_row_group += child.summary.row_groups;
    }
    for (const format::Page::File& file : page->files()) {
      if (const auto found = files_.find(file.entry.id); found != files_.end()) {
        placed_.push_back({{.id = file.entry.id, .written_at = file.entry.written_at},
                           found->second,
                           first_row_group});
        held_bytes_ += found->second->held.bytes;
      }
      first_row_group += file.entry.row_groups;
    }
  }

  // For each of the table's columns, the one of a file that supplies it, if that has a chunk held.
  using Suppliers = std::vector<std::optional<format::FileColumn>>;
  using SuppliersPtr = std::shared_ptr<const Suppliers>;

  // Loading a file's excerpt takes time for each chunk. So files share the result if they have one
  // layout, and no column was added or renamed between the versions that wrote them.
  SuppliersPtr SuppliersOf(const PlacedFile& placed) {
    const mirror::FilePresence& file = *placed.presence;
    const auto next_change = column_changes_.upper_bound(placed.entry.written_at);
    const uint64_t era = next_change == column_changes_.end() ? 0 : *next_change;
    MutexLock lock(mutex_);
    if (const auto known = suppliers_.find({file.layout, era}); known != suppliers_.end())
      return known->second;
    lock.unlock();
    // It has every column of which a chunk is held.
    const format::FooterPtr excerpt = mirror_.GetExcerpt(root_.table, file.id, {});
    if (excerpt == nullptr || excerpt->chunk_count() != file.map.size()) return nullptr;
    auto suppliers = std::make_shared<Suppliers>();
    for (const format::Column& column : root_.columns) {
      const std::optional<uint32_t> at = format::SupplyingColumn(placed.entry, *excerpt, column);
      suppliers->push_back(at ? std::optional(excerpt->columns()[*at]) : std::nullopt);
    }
    lock.lock();
    if (suppliers_.size() < kLayoutsMax) suppliers_[{mirror::LayoutOf(*excerpt), era}] = suppliers;
    return suppliers;
  }

  // In how many of these row groups the column has a chunk held.
  static uint64_t CountHeld(const mirror::FilePresence& file, const format::FileColumn& column,
                            uint64_t first_row_group, uint64_t end_row_group) {
    if (file.held.chunks == file.map.size()) return end_row_group - first_row_group;
    uint64_t held = 0;
    for (uint64_t row_group = first_row_group; row_group < end_row_group; ++row_group) {
      const auto begin =
          file.map.begin() + static_cast<ptrdiff_t>((row_group * file.leaves) + column.first_leaf);
      const auto end = begin + column.leaf_count;
      if (std::find(begin, end, true) != end) ++held;
    }
    return held;
  }

  void PaintFile(const PlacedFile& placed) {
    const mirror::FilePresence& file = *placed.presence;
    const SuppliersPtr suppliers = SuppliersOf(placed);
    const auto is_outside = [&](const std::optional<format::FileColumn>& column) {
      return column && column->first_leaf + column->leaf_count > file.leaves;
    };
    // The row has no checksum.
    if (suppliers == nullptr || std::ranges::any_of(*suppliers, is_outside) ||
        placed.first_row_group + file.row_groups > row_groups_) {
      return;
    }
    const MutexLock lock(mutex_);
    for (uint64_t first = 0, end = 0; first < file.row_groups; first = end) {
      const uint64_t cell = CellOf(placed.first_row_group + first);
      end = std::min<uint64_t>(FirstOfCell(cell + 1) - placed.first_row_group, file.row_groups);
      for (size_t column = 0; column < suppliers->size(); ++column) {
        if (const std::optional<format::FileColumn>& supplier = (*suppliers)[column])
          held_[column][cell] += CountHeld(file, *supplier, first, end);
      }
    }
  }

  mirror::Mirror& mirror_;
  const format::Root& root_;
  const uint64_t row_groups_;
  const uint64_t width_;
  std::unordered_map<Digest, const mirror::FilePresence*> files_;
  std::vector<PlacedFile> placed_;
  std::set<uint64_t> column_changes_;  // The versions that added or renamed a column.
  mutable Mutex mutex_;
  // Row groups, by column and cell.
  std::vector<std::vector<uint64_t>> held_ LACUNA_GUARDED_BY(mutex_);
  // By layout, and by the next version that changed a column.
  std::map<std::pair<uint64_t, uint64_t>, SuppliersPtr> suppliers_ LACUNA_GUARDED_BY(mutex_);
  uint64_t held_bytes_ = 0;
};

Result<std::shared_ptr<const format::Root>> FindRoot(const Parts& parts, const std::string& text) {
  std::optional<format::Token> token;
  if (text.find('@') == std::string::npos) {
    token = parts.heads.heard().NewestKnown(format::FoldCase(text));
  } else {
    LACUNA_ASSIGN(const format::VersionName name, format::VersionName::Parse(text));
    token = name.root ? name.token() : parts.mirror.Recall(name.table, name.number);
  }
  if (token) {
    if (auto root = parts.mirror.GetRoot(token->table, token->root)) return root;
  }
  LACUNA_ASSIGN(const std::vector<mirror::TableUsage> tables, parts.mirror.Tables());
  std::vector<std::string> others;
  for (const mirror::TableUsage& usage : tables) {
    if (usage.table != text) others.push_back(usage.table);
  }
  const std::string hint = DidYouMean(text, others);
  return Fail(Code::kNotFound, Reason::kNotHeld, "this host has no version of '{}' to draw{}", text,
              hint.empty() ? "; query it first, or name a version that was read" : hint);
}

// After a publish or a re-sort, what is held may belong only to earlier versions.
std::shared_ptr<const format::Root> BestHeld(mirror::Mirror& mirror,
                                             std::shared_ptr<const format::Root> newest,
                                             std::span<const mirror::FilePresence> files,
                                             uint64_t table_bytes) {
  std::shared_ptr<const format::Root> best = newest;
  uint64_t best_bytes = Painter(mirror, *best, files, 1).held_bytes();
  const uint64_t oldest = newest->number - std::min(newest->number, kNumbersTriedMax);
  size_t tried = 0;
  for (uint64_t number = newest->number - 1;
       number > oldest && tried < kVersionsTriedMax && best_bytes * 2 < table_bytes; --number) {
    const std::optional<format::Token> token = mirror.Recall(newest->table, number);
    auto root = token ? mirror.GetRoot(token->table, token->root) : nullptr;
    if (!root) continue;
    ++tried;
    if (const uint64_t bytes = Painter(mirror, *root, files, 1).held_bytes(); bytes > best_bytes) {
      best = std::move(root);
      best_bytes = bytes;
    }
  }
  return best;
}

}  // namespace

Status Picture(const Call& call) {
  const std::string table = call.request.Text("table");
  const uint64_t width = std::min(call.request.Count("width", kWidthDefault), kWidthMax);
  LACUNA_TRY(call.request.Check());
  mirror::Mirror& mirror = call.parts.mirror;
  LACUNA_ASSIGN(auto root, FindRoot(call.parts, table));
  LACUNA_ASSIGN(const std::vector<mirror::FilePresence> files, mirror.Presence(root->table));
  uint64_t table_bytes = 0;
  for (const mirror::FilePresence& file : files) table_bytes += file.held.bytes;
  if (table.find('@') == std::string::npos) root = BestHeld(mirror, root, files, table_bytes);
  Painter painter(mirror, *root, files, width);
  LACUNA_TRY(painter.Paint(CoreCount(), call.stop));
  const format::Summary& summary = root->tree.summary;
  return call.reply.EndWith({{"table", root->table},
                             {"version", root->token().ToString()},
                             {"number", root->number},
                             {"files", summary.files},
                             {"row_groups", summary.row_groups},
                             {"bytes", summary.bytes},
                             {"held_bytes", painter.held_bytes()},
                             {"table_held_bytes", table_bytes},
                             {"columns", painter.Columns()}});
}

}  // namespace lacuna::host
