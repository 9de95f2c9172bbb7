// A version's presence map, scaled down to a given width. It uses no network: a part of the version
// tree that this host does not hold is drawn as holes.

#include <algorithm>
#include <map>
#include <unordered_map>
#include <utility>

#include "base/text.h"
#include "format/file_entry.h"
#include "host/calls.h"

namespace lacuna::host {
namespace {

constexpr uint64_t kWidthDefault = 100;
constexpr uint64_t kWidthMax = 2000;
// Only a footer says which chunks are which column's. Past this many, a file is taken to be laid
// out like the last one with as many leaves.
constexpr size_t kFootersReadMax = 500;

// The leaves of each of the table's columns in one file: first and count.
using Layout = std::vector<std::pair<uint32_t, uint32_t>>;

class Painter {
 public:
  Painter(mirror::Mirror& mirror, const format::Root& root,
          const std::vector<mirror::FilePresence>& files, uint64_t width)
      : mirror_(mirror),
        root_(root),
        row_groups_(root.tree.summary.row_groups),
        width_(std::min(width, row_groups_)),
        held_(root.columns.size(), std::vector<uint64_t>(width_)) {
    for (const mirror::FilePresence& file : files) files_.emplace(file.id, &file);
    if (root.tree.files && width_ > 0) PaintPage(*root.tree.files, 0);
  }

  // For each column and cell, the percentage of row groups held. Only none is 0, and only all 100.
  Json Columns() const {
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
  uint64_t CellOf(uint64_t row_group) const { return row_group * width_ / row_groups_; }
  uint64_t FirstOfCell(uint64_t cell) const { return ((cell * row_groups_) + width_ - 1) / width_; }

  void PaintPage(const Digest& id, uint64_t first_row_group) {
    const format::PagePtr page = mirror_.GetPage(root_.table, id);
    if (page == nullptr) return;
    for (const format::Page::Child& child : page->children()) {
      PaintPage(child.page, first_row_group);
      first_row_group += child.summary.row_groups;
    }
    for (const format::Page::File& file : page->files()) {
      PaintFile(file.entry, first_row_group);
      first_row_group += file.entry.row_groups;
    }
  }

  void PaintFile(const format::FileEntry& entry, uint64_t first_row_group) {
    const auto found = files_.find(entry.id);
    if (found == files_.end()) return;
    const mirror::FilePresence& file = *found->second;
    const Layout& layout = LayoutOf(entry, file.leaves);
    held_bytes_ += file.held.bytes;
    for (uint64_t row_group = 0; row_group < file.row_groups; ++row_group) {
      if (first_row_group + row_group >= row_groups_) return;
      const uint64_t cell = CellOf(first_row_group + row_group);
      for (size_t column = 0; column < layout.size(); ++column) {
        const auto [first, count] = layout[column];
        const auto begin = file.map.begin() + (row_group * file.leaves) + first;
        if (std::find(begin, begin + count, true) != begin + count) ++held_[column][cell];
      }
    }
  }

  const Layout& LayoutOf(const format::FileEntry& entry, uint32_t leaves) {
    Layout& layout = layouts_[leaves];
    if (!layout.empty() && footers_read_ >= kFootersReadMax) return layout;
    ++footers_read_;
    layout.clear();
    const format::FooterPtr footer = mirror_.GetFooter(root_.table, entry.id);
    if (footer == nullptr || footer->leaf_count() != leaves) return layout;
    for (const format::Column& column : root_.columns) {
      auto& [first, count] = layout.emplace_back();
      if (const auto place = format::SupplyingColumn(entry, *footer, column)) {
        first = footer->columns()[*place].first_leaf;
        count = footer->columns()[*place].leaf_count;
      }
    }
    return layout;
  }

  mirror::Mirror& mirror_;
  const format::Root& root_;
  const uint64_t row_groups_;
  const uint64_t width_;
  std::vector<std::vector<uint64_t>> held_;  // Row groups, by column and cell.
  uint64_t held_bytes_ = 0;
  std::unordered_map<Digest, const mirror::FilePresence*> files_;
  std::map<uint32_t, Layout> layouts_;  // By number of leaves.
  size_t footers_read_ = 0;
};

Result<std::shared_ptr<const format::Root>> FindRoot(const Parts& parts, const std::string& text) {
  std::optional<format::Token> token;
  if (text.find('@') == std::string::npos) {
    token = parts.heads.NewestKnown(format::FoldCase(text));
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
  return Fail(Code::kNotFound, "not_held", "this host has no version of '{}' to draw{}", text,
              hint.empty() ? "; query it first, or name a version that was read" : hint);
}

}  // namespace

Status Picture(const Call& call) {
  const std::string table = call.request.Text("table");
  const uint64_t width = std::min(call.request.Count("width", kWidthDefault), kWidthMax);
  LACUNA_TRY(call.request.Check());
  LACUNA_ASSIGN(const auto root, FindRoot(call.parts, table));
  LACUNA_ASSIGN(const auto files, call.parts.mirror.Presence(root->table));
  const Painter painter(call.parts.mirror, *root, files, width);
  const format::Summary& summary = root->tree.summary;
  return call.reply.EndWith({{"table", root->table},
                             {"version", root->token().ToString()},
                             {"number", root->number},
                             {"files", summary.files},
                             {"row_groups", summary.row_groups},
                             {"bytes", summary.bytes},
                             {"held_bytes", painter.held_bytes()},
                             {"columns", painter.Columns()}});
}

}  // namespace lacuna::host
