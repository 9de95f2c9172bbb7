#include "publish/record/extent.h"

#include <algorithm>
#include <map>
#include <utility>

#include "format/columns/partition.h"
#include "publish/columns/bounds_index.h"
#include "publish/merge/deletion.h"
#include "publish/merge/merge_files.h"
#include "publish/rows/parts.h"

namespace lacuna::publish {
namespace {

using format::Bounds;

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

}  // namespace

bool MayShareValue(const Bounds& a, const Bounds& b) {
  return (a.may_have_null && b.may_have_null) || (a.may_have_nan && b.may_have_nan) ||
         (a.may_have_value && b.may_have_value && format::MayOverlap(a, b));
}

bool MayRestate(const format::Root& basis, const Extent& extent,
                const std::function<Bounds(size_t column)>& other) {
  bool has_times = false;
  bool may_share_key = false;
  for (size_t i = 0; i < basis.columns.size(); ++i) {
    const Bounds theirs = other(i);
    if (!theirs.may_have_value || !extent.columns[i].may_have_value) continue;
    const std::string& type = basis.columns[i].type;
    const bool is_time = type.starts_with("TIMESTAMP") || type == "DATE";
    const bool overlaps = format::MayOverlap(extent.columns[i], theirs);
    if (is_time && overlaps) return true;
    has_times = has_times || is_time;
    may_share_key = may_share_key || overlaps;
  }
  return !has_times && may_share_key;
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

}  // namespace lacuna::publish
