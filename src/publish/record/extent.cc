#include "publish/record/extent.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <utility>

#include "format/columns/partition.h"
#include "format/token.h"
#include "publish/columns/bounds_index.h"
#include "publish/merge/deletion.h"
#include "publish/merge/merge_files.h"
#include "publish/rows/parts.h"

namespace lacuna::publish {
namespace {

using format::Bounds;

// Null unless it is an integer or a time, since other bounds may have been rounded.
const format::Int128* Exactly(const std::optional<format::Value>& bound) {
  return bound ? std::get_if<format::Int128>(&*bound) : nullptr;
}

bool IsBelow(const std::optional<format::Value>& a, const std::optional<format::Value>& b) {
  return Exactly(a) != nullptr && Exactly(b) != nullptr && *Exactly(a) < *Exactly(b);
}

// A window that has moved on does. A new day with some late rows does not.
bool LiesMostlyWithin(const Bounds& times, const Bounds& old) {
  const std::array ends = {Exactly(times.min), Exactly(times.max), Exactly(old.min),
                           Exactly(old.max)};
  if (std::ranges::count(ends, nullptr) > 0) return false;
  const auto [min, max, old_min, old_max] = ends;
  return 2 * (std::min(*max, *old_max) - std::max(*min, *old_min)) >= *max - *min;
}

// Of a part that has row groups of its own.
uint64_t LiveRowsOf(const format::FileEntry& merged, const format::Footer& footer,
                    const Part& part) {
  format::Marks::Run rows;
  for (uint32_t group = 0; group < part.first_row_group + part.row_groups; ++group)
    (group < part.first_row_group ? rows.first : rows.count) += footer.rows(group);
  return rows.count - merged.marks.CountIn(rows);
}

// Of the `wanted` parts of one merged file, in their order.
Result<std::vector<Extent>> ExtentsOfParts(Table& table, const format::Root& basis,
                                           const format::FileEntry& merged,
                                           std::span<const Part> wanted) {
  LACUNA_ASSIGN(const auto footers, table.Footers({&merged, 1}));
  const format::Footer& footer = *footers.front();
  const Result<std::vector<Part>> parts = FindParts(footer, wanted);
  if (!parts.ok() || IsMixed(footer)) {
    std::vector<Extent> alike(wanted.size(), {0, ExtentOf(merged, basis).columns, true});
    alike.front().rows = merged.live_rows();
    return alike;
  }
  std::vector<Extent> extents(wanted.size(), {0, {basis.columns.size(), Bounds::NoRows()}});
  for (size_t column = 0; column < basis.columns.size(); ++column) {
    const std::vector<Bounds> groups =
        format::RowGroupBounds(merged, footer, basis.columns[column]);
    for (size_t i = 0; i < extents.size(); ++i) {
      const Part& part = (*parts)[i];
      for (uint32_t group = part.first_row_group; group < part.first_row_group + part.row_groups;
           ++group) {
        extents[i].columns[column] = format::Union(extents[i].columns[column], groups[group]);
      }
      if (column == 0) extents[i].rows = LiveRowsOf(merged, footer, part);
    }
  }
  return extents;
}

// That version with just the columns of `basis`, unless it has expired or has other bounds for one.
Result<std::optional<format::Root>> WithColumnsOf(Table& table, uint64_t number,
                                                  const format::Root& basis) {
  Result<Snapshot> then = table.Open(std::to_string(number));
  if (!then.ok() && then.error().code == Code::kStale) return std::nullopt;
  LACUNA_TRY(then.status());
  const std::vector<format::Column> all = std::exchange(then->root.columns, {});
  for (const format::Column& column : basis.columns) {
    const format::Column* same = format::FindSameColumn(all, column);
    if (same == nullptr || !format::HoldBoundsAlike(same->type, column.type)) return std::nullopt;
    then->root.columns.push_back(*same);
  }
  return std::move(then->root);
}

}  // namespace

bool MayShareValue(const Bounds& a, const Bounds& b) {
  return (a.may_have_null && b.may_have_null) || (a.may_have_nan && b.may_have_nan) ||
         (a.may_have_value && b.may_have_value && format::MayOverlap(a, b));
}

bool MayHoldAll(std::span<const Extent> holders, const Extent& file) {
  uint64_t rows = 0;
  for (const Extent& holder : holders) rows += holder.rows;
  for (size_t i = 0; i < file.columns.size(); ++i) {
    Bounds all = Bounds::NoRows();
    for (const Extent& holder : holders) all = format::Union(all, holder.columns[i]);
    const Bounds& own = file.columns[i];
    if (!MayShareValue(own, all) || IsBelow(own.min, all.min) || IsBelow(all.max, own.max))
      return false;
  }
  return rows >= file.rows;
}

bool MayHaveRowsOf(std::span<const StagedFile> files, const format::Root& root) {
  if (root.tree.summary.files == 0) return false;
  std::vector<Bounds> given(root.columns.size(), Bounds::NoRows());
  for (const StagedFile& file : files) {
    const Extent extent = ExtentOf(file, root);
    for (size_t i = 0; i < given.size(); ++i) given[i] = format::Union(given[i], extent.columns[i]);
  }
  std::optional<bool> spans_times;
  bool spans_all = true;
  for (size_t i = 0; i < given.size(); ++i) {
    const format::Column& column = root.columns[i];
    const Bounds old = format::TreeNode(root.tree).BoundsOf(column);
    if (!old.may_have_value) continue;
    const Extent all{0, {given[i]}};
    // Bounds still count the rows that are marked.
    const bool spans = format::TreeNode(root.tree).marked_rows() > 0
                           ? MayShareValue(old, given[i])
                           : MayHoldAll({&all, 1}, {0, {old}});
    spans_all = spans_all && spans;
    if (column.type == "DATE" || column.type.starts_with("TIMESTAMP"))
      spans_times = spans_times.value_or(true) && (spans || LiesMostlyWithin(given[i], old));
  }
  return spans_times.value_or(spans_all);
}

Extent ExtentOf(const StagedFile& file, const format::Root& basis) {
  Extent extent{file.entry.live_rows(), std::vector<Bounds>(basis.columns.size())};
  const auto find = [&](const std::string& name) {
    return std::ranges::find_if(basis.columns, [&](const format::Column& column) {
      return column.IsStoredAs(name, format::kVersionNumberMax);
    });
  };
  const auto& given = file.schema->columns;
  for (auto& [index, bounds] : file.entry.bounds.All()) {
    if (index >= given.size()) continue;
    const auto column = find(given[index].name);
    if (column != basis.columns.end() && format::HoldBoundsAlike(column->type, given[index].type))
      extent.columns[column - basis.columns.begin()] = std::move(bounds);
  }
  for (const format::PartitionValue& value : file.entry.partition) {
    const auto column = find(value.column);
    if (column == basis.columns.end()) continue;
    if (const auto typed = format::ReadPartitionValue(value, column->type); typed.ok())
      extent.columns[column - basis.columns.begin()] = typed->bounds;
  }
  return extent;
}

Extent ExtentOf(const format::FileEntry& file, const format::Root& basis) {
  Extent extent{file.live_rows()};
  const BoundsIndex bounds(file);
  for (const format::Column& column : basis.columns) extent.columns.push_back(bounds.Of(column));
  return extent;
}

Result<std::vector<Extent>> ExtentsOf(Table& table, const format::Root& basis,
                                      std::span<const rules::Published> inputs) {
  std::vector<std::string> names;
  names.reserve(inputs.size());
  for (const rules::Published& input : inputs) names.push_back(input.name);
  LACUNA_ASSIGN(const auto found, format::FindFiles(basis.tree, table, names));
  struct Merged {
    const format::FileEntry* file = nullptr;
    std::vector<Part> parts;
    std::vector<size_t> places;
  };
  std::map<std::string, Merged> merged;
  std::vector<Extent> extents(inputs.size(), {0, std::vector<Bounds>(basis.columns.size())});
  for (size_t i = 0; i < inputs.size(); ++i) {
    const std::optional<format::NamedFile>& named = found[i];
    if (!named) continue;
    if (!named->absorbed) {
      extents[i] = ExtentOf(named->entry, basis);
      continue;
    }
    Merged& absorber = merged[named->entry.name];
    absorber.file = &named->entry;
    absorber.parts.push_back({inputs[i].name, named->id});
    absorber.places.push_back(i);
  }
  for (const auto& [name, absorber] : merged) {
    LACUNA_ASSIGN(auto parts, ExtentsOfParts(table, basis, *absorber.file, absorber.parts));
    for (size_t i = 0; i < parts.size(); ++i) extents[absorber.places[i]] = std::move(parts[i]);
  }
  return extents;
}

Result<std::optional<uint64_t>> CountRowsOf(Table& table, const std::string& name,
                                            const format::NamedFile& named,
                                            const Workspace& workspace) {
  if (!named.absorbed) return std::optional(named.entry.live_rows());
  LACUNA_ASSIGN(const auto footers, table.Footers({&named.entry, 1}));
  const format::Footer& footer = *footers.front();
  const std::vector<Part> parts = PartsOf(footer);
  const auto part = std::ranges::find(parts, name, &Part::name);
  if (part == parts.end()) return std::nullopt;
  if (!IsMixed(footer)) return std::optional(LiveRowsOf(named.entry, footer, *part));
  LACUNA_ASSIGN(const uint64_t rows, RowRemover(table, workspace).CountRows(named.entry, *part));
  return std::optional(rows);
}

Result<std::vector<Extent>> OwnExtentsOf(Table& table, const format::Root& basis,
                                         std::span<const rules::Published> inputs) {
  LACUNA_ASSIGN(std::vector<Extent> extents, ExtentsOf(table, basis, inputs));
  // A merged file has the date of its newest input, and that version had all of them.
  std::map<uint64_t, std::vector<size_t>> by_version;
  for (size_t i = 0; i < inputs.size(); ++i) {
    if (!extents[i].is_shared) continue;
    LACUNA_ASSIGN(const auto found, format::FindFiles(basis.tree, table, {&inputs[i].name, 1}));
    if (const auto& named = found.front()) by_version[named->entry.written_at].push_back(i);
  }
  for (const auto& [number, places] : by_version) {
    LACUNA_ASSIGN(const std::optional<format::Root> then, WithColumnsOf(table, number, basis));
    if (!then) continue;
    std::vector<rules::Published> parts;
    for (const size_t place : places) parts.push_back(inputs[place]);
    LACUNA_ASSIGN(std::vector<Extent> own, ExtentsOf(table, *then, parts));
    for (size_t i = 0; i < places.size(); ++i) {
      if (own[i].rows > 0 && !own[i].is_shared) extents[places[i]] = std::move(own[i]);
    }
  }
  return extents;
}

}  // namespace lacuna::publish
