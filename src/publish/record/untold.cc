#include "publish/record/untold.h"

#include <algorithm>
#include <cmath>
#include <string_view>
#include <vector>

#include "format/columns/widening.h"
#include "format/parts.h"
#include "format/tree/notes.h"
#include "format/tree/tree.h"
#include "publish/record/extent.h"

namespace lacuna::publish {
namespace {

using rules::Contents;
using rules::Published;

bool IsUntold(const StagedFile& file) {
  return file.parts.empty() && format::IsMergedName(file.entry.name);
}

bool HasTimes(const format::Root& root) {
  return std::ranges::any_of(root.columns, [](const format::Column& column) {
    return column.type == "DATE" || column.type.starts_with("TIMESTAMP");
  });
}

bool MayShareRow(const Extent& a, const Extent& b) {
  return std::ranges::equal(a.columns, b.columns, MayShareValue);
}

// More of a column's span than the bounds of doubles are rounded outwards by.
constexpr double kRoundingMax = 1.0 / 32;

std::string Quoted(std::string_view text, char quote) {
  std::string quoted(1, quote);
  for (const char c : text) quoted.append(c == quote ? 2 : 1, c);
  return quoted + quote;
}

// Conditions that each hold for some row of the file: on the ends of its numbers, and on the start
// of its least texts.
std::vector<std::string> ConditionsOnEnds(const format::Root& root, const StagedFile& file) {
  const Extent extent = ExtentOf(file, root);
  std::vector<std::string> conditions;
  for (size_t i = 0; i < root.columns.size(); ++i) {
    const format::Column& column = root.columns[i];
    const std::string name = Quoted(column.name, '"');
    const std::optional<format::Value>& min = extent.columns[i].min;
    const std::optional<format::Value>& max = extent.columns[i].max;
    if (!min || !max) continue;
    if (const auto* low = std::get_if<double>(&*min); low != nullptr && column.type == "DOUBLE") {
      const double high = std::get<double>(*max);
      const double slack = (high - *low) * kRoundingMax;
      if (!std::isfinite(slack)) continue;
      for (const auto& [from, to] : {std::pair(*low, *low + slack), std::pair(high - slack, high)})
        conditions.push_back(
            std::format("{} BETWEEN '{}'::DOUBLE AND '{}'::DOUBLE", name, from, to));
    }
    if (std::holds_alternative<format::Int128>(*min) && format::RangeOf(column.type)) {
      for (const format::Value& end : {*min, *max})
        conditions.push_back(std::format("{} = {}", name, std::get<format::Int128>(end)));
    }
    if (const auto* text = std::get_if<std::string>(&*min);
        text != nullptr && column.type == "VARCHAR" && !column.partition) {
      // A bound may end inside a character.
      const auto end = std::ranges::find_if(*text, [](char c) { return c < ' ' || c > '~'; });
      conditions.push_back(
          std::format("starts_with({}, {})", name, Quoted({text->begin(), end}, '\'')));
    }
  }
  return conditions;
}

// Reads a column at a time, and stops at the first value that `heirs` lack.
Result<bool> HaveEndsOf(Table& table, const format::Root& root, const RowFinder& has_row,
                        std::span<const Published> heirs, const StagedFile& file) {
  std::vector<std::string> names(heirs.size());
  std::ranges::transform(heirs, names.begin(), &Published::name);
  LACUNA_ASSIGN(const auto holders, format::FindFiles(root.tree, table, names));
  for (const std::string& condition : ConditionsOnEnds(root, file)) {
    bool found = false;
    for (const std::optional<format::NamedFile>& holder : holders) {
      if (found || !holder) continue;
      LACUNA_ASSIGN(found, has_row(root, holder->entry, condition));
    }
    if (!found) return false;
  }
  return true;
}

// A version, and those of its files that have a merged one's rows.
struct Holders {
  format::Root root;
  std::vector<Published> files;
  bool are_cut = false;  // A deletion may have taken some of those rows.
};

// From before any deletion, unless that has expired: a part that has lost rows must not go in
// again.
Result<Holders> HoldersOf(Table& table, const format::Root& root, Contents& contents,
                          const Published& merged) {
  LACUNA_ASSIGN(rules::Heirs heirs, contents.HeirsOf(merged));
  Holders now{root, std::move(heirs.files)};
  std::vector<std::string> names(now.files.size());
  std::ranges::transform(now.files, names.begin(), &Published::name);
  LACUNA_ASSIGN(const auto found, format::FindFiles(root.tree, table, names));
  std::vector<std::string> keys = {rules::NoteOnCut(merged.name).first};
  for (const auto& named : found) {
    if (named) keys.push_back(rules::NoteOnCut(named->entry.name).first);
  }
  LACUNA_ASSIGN(const auto cuts, format::FindNotes(root.tree, table, keys));
  now.are_cut = !found.empty() && !std::ranges::all_of(cuts, &std::string::empty);
  if (!now.are_cut) return now;
  LACUNA_ASSIGN(uint64_t came_at, contents.CameAt(merged));
  if (came_at == 0) came_at = found.front().value_or(format::NamedFile()).entry.written_at;
  Result<Snapshot> then = table.Open(std::to_string(came_at));
  if (!then.ok()) return then.error().code == Code::kStale ? Result<Holders>(now) : then.error();
  LACUNA_ASSIGN(const auto own, format::FindFiles(then->root.tree, table, {&merged.name, 1}));
  const std::optional<format::NamedFile>& named = own.front();
  if (!named || named->id != merged.id || named->absorbed) return now;
  return Holders{std::move(then->root), {merged}};
}

}  // namespace

Status NoteUntold(std::span<const StagedFile* const> files, Contents& contents) {
  LACUNA_ASSIGN(std::optional<std::vector<Published>> untold, contents.Untold());
  if (!untold) return {};
  const size_t before = untold->size();
  for (const StagedFile* file : files) {
    // The output of a rewrite may keep such a name, and its inputs are known.
    if (IsUntold(*file) && !file->intent.rewrites)
      untold->push_back({file->entry.name, file->published_id()});
  }
  if (untold->size() > before) contents.SetUntold(*untold);
  return {};
}

Result<std::map<const StagedFile*, std::string>> FindUntoldHolders(
    Table& table, const format::Root& root, Contents& contents,
    std::span<const StagedFile* const> files, const RowFinder& has_row) {
  std::map<const StagedFile*, std::string> holders;
  if (files.empty()) return holders;
  LACUNA_ASSIGN(const auto untold, contents.Untold());
  for (const Published& merged : untold.value_or(std::vector<Published>())) {
    LACUNA_ASSIGN(const Holders heirs, HoldersOf(table, root, contents, merged));
    LACUNA_ASSIGN(const std::vector<Extent> extents, ExtentsOf(table, heirs.root, heirs.files));
    std::map<const StagedFile*, std::string> within;
    uint64_t rows_within = 0;
    for (const StagedFile* file : files) {
      if (IsUntold(*file)) continue;
      const Extent own = ExtentOf(*file, heirs.root);
      if (heirs.are_cut && std::ranges::any_of(extents, std::bind_front(MayShareRow, own)))
        holders.emplace(file, merged.name);
      if (!MayHoldAll(extents, own)) continue;
      within.emplace(file, merged.name);
      rows_within += file->entry.live_rows();
    }
    uint64_t rows_held = 0;
    for (const Extent& extent : extents) rows_held += extent.rows;
    if (HasTimes(root) || rows_within >= rows_held) holders.merge(within);
    for (const auto& [file, name] : within) {
      LACUNA_ASSIGN(const bool may_hold,
                    has_row ? HaveEndsOf(table, heirs.root, has_row, heirs.files, *file) : true);
      if (may_hold) holders.emplace(file, name);
    }
  }
  return holders;
}

}  // namespace lacuna::publish
