#include "format/changes/value_ranges.h"

#include <algorithm>
#include <utility>

namespace lacuna::format {

ValueRanges::ValueRanges(std::vector<Bounds> all) {
  std::ranges::sort(all, [](const Bounds& a, const Bounds& b) { return a.min < b.min; });
  for (Bounds& bounds : all) {
    may_have_null_ |= bounds.may_have_null;
    may_have_nan_ |= bounds.may_have_nan;
    if (!bounds.may_have_value) continue;
    if (!ranges_.empty() && MayOverlap(ranges_.back(), bounds)) {
      ranges_.back() = Union(ranges_.back(), bounds);
    } else {
      ranges_.push_back(std::move(bounds));
    }
  }
}

bool ValueRanges::MayShare(const Bounds& bounds) const {
  if ((may_have_null_ && bounds.may_have_null) || (may_have_nan_ && bounds.may_have_nan))
    return true;
  const auto first = std::ranges::partition_point(
      ranges_, [&](const Bounds& range) { return range.max && range.max < bounds.min; });
  return bounds.may_have_value && first != ranges_.end() && MayOverlap(*first, bounds);
}

}  // namespace lacuna::format
