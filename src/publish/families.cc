#include "publish/families.h"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <map>

#include "publish/rows/parts.h"

namespace lacuna::publish {
namespace {

using format::Bounds;

// Past either, the files are not compared.
constexpr size_t kPairsMax = size_t{1} << 24;
constexpr size_t kBoundsMax = size_t{1} << 20;

struct Extent {
  uint64_t rows = 0;
  std::vector<Bounds> columns;  // in the order of the basis
};

bool IsBelow(const Bounds& low, const Bounds& high) {
  return low.max && high.min && *low.max < *high.min;
}

bool MayShareValue(const Bounds& a, const Bounds& b) {
  return (a.may_have_null && b.may_have_null) || (a.may_have_nan && b.may_have_nan) ||
         (a.may_have_value && b.may_have_value && !IsBelow(a, b) && !IsBelow(b, a));
}

Extent ExtentOf(const format::FileEntry& file, const format::Root& basis) {
  Extent extent{file.rows};
  for (const format::Column& column : basis.columns)
    extent.columns.push_back(file.BoundsOf(column));
  return extent;
}

Extent ExtentOf(const StagedFile& file, const format::Root& basis) {
  Extent extent{file.entry.rows, std::vector<Bounds>(basis.columns.size())};
  const auto& given = file.schema->columns;
  for (auto& [index, bounds] : file.entry.bounds.All()) {
    if (index >= given.size()) continue;
    const format::Column* column = format::FindColumn(basis.columns, given[index].name);
    if (column != nullptr && format::HoldBoundsAlike(column->type, given[index].type)) {
      extent.columns[column - basis.columns.data()] = std::move(bounds);
    }
  }
  return extent;
}

// Of the `wanted` parts of one merged file, in their order.
Result<std::vector<Extent>> ExtentsOfParts(Table& table, const format::Root& basis,
                                           const format::FileEntry& merged,
                                           std::span<const Part> wanted) {
  LACUNA_ASSIGN(const auto footers, table.Footers({&merged, 1}));
  const format::Footer& footer = *footers.front();
  const Result<std::vector<Part>> parts = FindParts(footer, wanted);
  if (!parts.ok() || IsMixed(footer)) {
    std::vector<Extent> alike(wanted.size(), {0, ExtentOf(merged, basis).columns});
    alike.front().rows = merged.rows;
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

}  // namespace

Result<std::vector<Family>> FindFamilies(Table& table, const format::Root& basis,
                                         std::span<const Published> inputs,
                                         std::span<const StagedFile* const> outputs) {
  Family rest;
  for (const StagedFile* file : outputs)
    rest.outputs.push_back({file->entry.name, file->published_id()});
  const size_t files = inputs.size() + outputs.size();
  if (inputs.size() < 2 || outputs.size() < 2 || inputs.size() * outputs.size() > kPairsMax ||
      files * basis.columns.size() > kBoundsMax) {
    rest.inputs.assign(inputs.begin(), inputs.end());
    return std::vector{std::move(rest)};
  }

  // The inputs, and then the outputs.
  LACUNA_ASSIGN(std::vector<Extent> extents, ExtentsOf(table, basis, inputs));
  for (const StagedFile* file : outputs) extents.push_back(ExtentOf(*file, basis));
  boost::disjoint_sets_with_storage<> kin(files);
  for (size_t in = 0; in < inputs.size(); ++in) {
    for (size_t out = inputs.size(); out < files; ++out) {
      if (kin.find_set(in) != kin.find_set(out) &&
          std::ranges::equal(extents[in].columns, extents[out].columns, MayShareValue)) {
        kin.union_set(in, out);
      }
    }
  }

  struct Tally {
    Family family;
    uint64_t rows_in = 0;
    uint64_t rows_out = 0;
  };
  std::map<size_t, Tally> tallies;
  for (size_t i = 0; i < files; ++i) {
    Tally& tally = tallies[kin.find_set(i)];
    if (i < inputs.size()) {
      tally.family.inputs.push_back(inputs[i]);
      tally.rows_in += extents[i].rows;
    } else {
      tally.family.outputs.push_back(rest.outputs[i - inputs.size()]);
      tally.rows_out += extents[i].rows;
    }
  }
  std::vector<Family> families;
  for (auto& [leader, tally] : tallies) {
    if (tally.rows_in == tally.rows_out && tally.rows_in > 0) {
      families.push_back(std::move(tally.family));
    } else {
      std::ranges::move(tally.family.inputs, std::back_inserter(rest.inputs));
    }
  }
  families.push_back(std::move(rest));
  return families;
}

}  // namespace lacuna::publish
