#include "publish/extent.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "format/token.h"
#include "publish/columns/bounds_index.h"
#include "publish/columns/partition.h"
#include "publish/merge/merge_files.h"
#include "publish/rows/parts.h"

namespace lacuna::publish {
namespace {

using format::Bounds;

// Of the `wanted` parts of one merged file, in their order.
Result<std::vector<Extent>> ExtentsOfParts(Table& table, const format::Root& basis,
                                           const format::FileEntry& merged,
                                           std::span<const Part> wanted) {
  LACUNA_ASSIGN(const auto footers, table.Footers({&merged, 1}));
  const format::Footer& footer = *footers.front();
  const Result<std::vector<Part>> parts = FindParts(footer, wanted);
  if (!parts.ok() || IsMixed(footer)) {
    std::vector<Extent> alike(wanted.size(), {0, ExtentOf(merged, basis).columns, true});
    alike.front().rows = merged.rows;
    const std::vector<Part> all = PartsOf(footer);
    for (size_t i = 0; i < all.size(); ++i) {
      alike.front().counts_others |= all[i].row_groups > 0 && !WasMerged(all, i) &&
                                     std::ranges::count(wanted, all[i].name, &Part::name) == 0;
    }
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
        if (column == 0) extents[i].rows += footer.rows(group);
      }
    }
  }
  return extents;
}

// A tool may read the text of `hour=09` as a number, and write `hour=9`.
bool MayBeOneNumber(const Bounds& a, const Bounds& b) {
  const auto number = [](const Bounds& bounds) -> std::optional<double> {
    const auto* text = bounds.min ? std::get_if<std::string>(&*bounds.min) : nullptr;
    if (text == nullptr) return std::nullopt;
    const auto read = ReadPartitionValue({"", *text}, "DOUBLE");
    const std::optional<format::Value> value = read.ok() ? read->bounds.min : std::nullopt;
    return value ? std::optional(std::get<double>(*value)) : std::nullopt;
  };
  const std::optional<double> ours = number(a);
  return ours && ours == number(b);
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

bool MayShareRow(const Extent& a, const Extent& b) {
  return std::ranges::equal(a.columns, b.columns, MayShareValue);
}

bool IsBelow(const std::optional<format::Value>& a, const std::optional<format::Value>& b) {
  const auto* low = a ? std::get_if<format::Int128>(&*a) : nullptr;
  const auto* high = b ? std::get_if<format::Int128>(&*b) : nullptr;
  return low != nullptr && high != nullptr && *low < *high;
}

std::optional<size_t> ClockOf(const format::Root& root) {
  auto clock = std::ranges::find_if(
      root.columns, [](const auto& column) { return column.type.starts_with("TIMESTAMP"); });
  if (clock == root.columns.end())
    clock = std::ranges::find(root.columns, "DATE", &format::Column::type);
  if (clock == root.columns.end()) return std::nullopt;
  return clock - root.columns.begin();
}

format::Root WithPlacingColumns(format::Root root) {
  const std::optional<size_t> clock = ClockOf(root);
  const uint32_t clock_id = clock ? root.columns[*clock].id : root.next_column_id;
  std::erase_if(root.columns,
                [&](const auto& column) { return !column.partition && column.id != clock_id; });
  return root;
}

bool AreApart(const Extent& a, const Extent& b) {
  return !std::ranges::equal(a.columns, b.columns, [](const Bounds& ours, const Bounds& theirs) {
    return !ours.may_have_value || !theirs.may_have_value || MayShareValue(ours, theirs) ||
           MayBeOneNumber(ours, theirs);
  });
}

Result<std::vector<Published>> FilesNear(Table& table, const format::Root& root,
                                         std::span<const Published> files,
                                         std::span<const StagedFile* const> others) {
  std::vector<Published> near;
  if (files.empty() || others.empty()) return near;
  const format::Root basis = WithPlacingColumns(root);
  LACUNA_ASSIGN(const std::vector<Extent> ours, OwnExtentsOf(table, basis, files));
  std::vector<Extent> theirs;
  theirs.reserve(others.size());
  for (const StagedFile* other : others) theirs.push_back(ExtentOf(*other, basis));
  for (size_t i = 0; i < files.size(); ++i) {
    if (!std::ranges::all_of(theirs, std::bind_front(AreApart, std::cref(ours[i]))))
      near.push_back(files[i]);
  }
  return near;
}

Result<std::vector<Published>> WithoutOverlap(Table& table, const format::Root& basis,
                                              std::span<const Published> files) {
  std::vector<std::string> names(files.size());
  std::ranges::transform(files, names.begin(), &Published::name);
  const std::set<std::string> all(names.begin(), names.end());
  LACUNA_ASSIGN(const auto found, format::FindFiles(basis.tree, table, names));
  std::set<std::string> with_parts;
  for (size_t i = 0; i < names.size(); ++i) {
    const std::optional<format::NamedFile>& named = found[i];
    if (named && named->absorbed && !IsMergedName(names[i])) with_parts.insert(named->entry.name);
  }
  std::vector<Published> distinct;
  for (size_t i = 0; i < names.size(); ++i) {
    const std::optional<format::NamedFile>& named = found[i];
    if (!named) continue;
    // A removed folder lists a part that was itself merged beside its own parts.
    const bool is_listed = all.contains(named->entry.name) ||
                           (IsMergedName(names[i]) && with_parts.contains(named->entry.name));
    if (!named->absorbed || !is_listed) distinct.push_back(files[i]);
  }
  return distinct;
}

Result<bool> RowsAddUp(Table& table, const format::Root& basis, std::span<const Published> inputs,
                       std::span<const StagedFile* const> outputs) {
  LACUNA_ASSIGN(const std::vector<Published> distinct, WithoutOverlap(table, basis, inputs));
  LACUNA_ASSIGN(const std::vector<Extent> extents, ExtentsOf(table, basis, distinct));
  if (std::ranges::any_of(extents, &Extent::counts_others)) return false;
  uint64_t rows_in = 0;
  uint64_t rows_out = 0;
  for (const Extent& input : extents) rows_in += input.rows;
  for (const StagedFile* file : outputs) rows_out += file->entry.rows;
  return rows_in == rows_out;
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

Extent ExtentOf(const StagedFile& file, const format::Root& basis) {
  Extent extent{file.entry.rows, std::vector<Bounds>(basis.columns.size())};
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
    if (const auto typed = ReadPartitionValue(value, column->type); typed.ok())
      extent.columns[column - basis.columns.begin()] = typed->bounds;
  }
  return extent;
}

Extent ExtentOf(const format::FileEntry& file, const format::Root& basis) {
  Extent extent{file.rows};
  const BoundsIndex bounds(file);
  for (const format::Column& column : basis.columns) extent.columns.push_back(bounds.Of(column));
  return extent;
}

Result<std::vector<Extent>> ExtentsOf(Table& table, const format::Root& basis,
                                      std::span<const Published> inputs) {
  std::vector<std::string> names;
  names.reserve(inputs.size());
  for (const Published& input : inputs) names.push_back(input.name);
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

Result<std::vector<Extent>> OwnExtentsOf(Table& table, const format::Root& basis,
                                         std::span<const Published> inputs) {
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
    std::vector<Published> parts;
    for (const size_t place : places) parts.push_back(inputs[place]);
    LACUNA_ASSIGN(std::vector<Extent> own, ExtentsOf(table, *then, parts));
    for (size_t i = 0; i < places.size(); ++i) {
      if (own[i].rows > 0 && !own[i].is_shared) extents[places[i]] = std::move(own[i]);
    }
  }
  return extents;
}

}  // namespace lacuna::publish
