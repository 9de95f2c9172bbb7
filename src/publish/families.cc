#include "publish/families.h"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <map>

#include "publish/extent.h"

namespace lacuna::publish {
namespace {

// Past either, the files are not compared, and each input has all the outputs for its heirs.
constexpr size_t kPairsMax = size_t{1} << 24;
constexpr size_t kBoundsMax = size_t{1} << 20;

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
      if (kin.find_set(in) != kin.find_set(out) && MayShareRow(extents[in], extents[out])) {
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
