#include "publish/rows/parts.h"

#include <algorithm>
#include <iterator>

#include "mend/metadata.h"

namespace lacuna::publish {
namespace {

void StoreParts(std::span<const Part> parts, format::MergeOptions& options) {
  options.key_values[kPartsKey] = EncodeParts(parts, PartLayout::kRowGroups);
}

}  // namespace

bool Contains(const Part& outer, const Part& inner) {
  return inner.row_groups > 0 && inner.first_row_group >= outer.first_row_group &&
         inner.first_row_group + inner.row_groups <= outer.first_row_group + outer.row_groups;
}

// A part is listed just before those that it contains.
bool WasMerged(std::span<const Part> parts, size_t place) {
  const auto later = parts.subspan(place + 1);
  const auto next = std::ranges::find_if(later, &Part::row_groups);
  return next != later.end() && Contains(parts[place], *next);
}

bool HasNoRows(const format::Footer& merged, const Part& part) {
  if (IsMixed(merged)) return part.row_groups == 0;
  for (uint32_t group = 0; group < part.row_groups; ++group) {
    if (merged.rows(part.first_row_group + group) > 0) return false;
  }
  return true;
}

format::MergeOptions JoinParts(std::span<const format::FileEntry> files,
                               std::span<const format::FooterPtr> footers) {
  std::vector<Part> parts;
  uint32_t first = 0;
  for (size_t i = 0; i < files.size(); ++i) {
    parts.push_back({files[i].name, files[i].id, first, footers[i]->row_group_count()});
    for (Part& inner : PartsOf(*footers[i])) {
      inner.first_row_group += first;
      parts.push_back(std::move(inner));
    }
    first += footers[i]->row_group_count();
  }
  format::MergeOptions options{.key_values = mend::MergedEntries(footers)};
  StoreParts(parts, options);
  return options;
}

Result<std::vector<Part>> FindParts(const format::Footer& merged, std::span<const Part> named) {
  const std::vector<Part> parts = PartsOf(merged);
  std::vector<Part> found;
  for (const Part& wanted : named) {
    const auto part = std::ranges::find_if(parts, [&](const Part& other) {
      return other.name == wanted.name && other.id == wanted.id;
    });
    if (part == parts.end()) {
      return Fail(Code::kNotFound, Reason::kNoSuchPart,
                  "it does not record where the rows of '{}' are", wanted.name);
    }
    found.push_back(*part);
  }
  return found;
}

std::vector<Part> PartsWithout(std::span<const Part> parts, const std::set<uint32_t>& gone) {
  const auto kept_before = [&](uint32_t row_group) {
    return row_group -
           static_cast<uint32_t>(std::distance(gone.begin(), gone.lower_bound(row_group)));
  };
  std::vector<Part> kept;
  for (const Part& part : parts) {
    const uint32_t first = kept_before(part.first_row_group);
    const uint32_t count = kept_before(part.first_row_group + part.row_groups) - first;
    if (count > 0 || part.row_groups == 0) kept.push_back({part.name, part.id, first, count});
  }
  return kept;
}

Result<format::MergeOptions> LeaveOutParts(const format::Footer& merged,
                                           std::span<const Part> unwanted) {
  LACUNA_ASSIGN(const std::vector<Part> found, FindParts(merged, unwanted));
  std::vector<Part> parts = PartsOf(merged);
  std::set<uint32_t> gone;
  for (const Part& part : found) {
    for (uint32_t i = 0; i < part.row_groups; ++i) gone.insert(part.first_row_group + i);
    std::erase_if(
        parts, [&](const Part& other) { return other.name == part.name && other.id == part.id; });
  }
  format::MergeOptions options;
  for (const uint32_t row_group : gone) options.omitted.emplace(0, row_group);
  StoreParts(PartsWithout(parts, gone), options);
  return options;
}

}  // namespace lacuna::publish
