#include "host/follow/region.h"

#include <algorithm>

namespace lacuna::host::follow {

void Region::Add(const format::Bounds& bounds) {
  if (!bounds.may_have_value || !bounds.min || !bounds.max) {
    everything_ = true;
    return;
  }
  const Range range{{*bounds.min, 0}, {*bounds.max, 0}};
  // Row groups mostly come in order, and touch or overlap the one before.
  if (!ranges_.empty() && range.low <= ranges_.back().high && ranges_.back().low <= range.high) {
    ranges_.back() = {std::min(range.low, ranges_.back().low),
                      std::max(range.high, ranges_.back().high)};
  } else {
    ranges_.push_back(range);
  }
}

void Region::Subtract(const format::Bounds& bounds) {
  if (!bounds.may_have_value || !bounds.min || !bounds.max) return;
  const End before(*bounds.min, -1);
  const End after(*bounds.max, 1);
  std::vector<Range> rest;
  for (const Range& range : ranges_) {
    if (range.low <= before) rest.push_back({range.low, std::min(range.high, before)});
    if (after <= range.high) rest.push_back({std::max(range.low, after), range.high});
  }
  ranges_ = std::move(rest);
}

void Region::Learn(std::span<const Sample> samples) {
  const auto subtract_unread = [&](Region& from) {
    for (const Sample& sample : samples) {
      if (!sample.read && from.MayOverlap(sample.bounds)) from.Subtract(sample.bounds);
    }
  };
  subtract_unread(*this);
  Region unexplained;
  for (const Sample& sample : samples) {
    if (sample.read && sample.bounds.may_have_value && !MayOverlap(sample.bounds)) {
      unexplained.Add(sample.bounds);
    }
  }
  subtract_unread(unexplained);
  ranges_.insert(ranges_.end(), unexplained.ranges_.begin(), unexplained.ranges_.end());
}

bool Region::MayOverlap(const format::Bounds& bounds) const {
  if (everything_) return true;
  return bounds.may_have_value && std::ranges::any_of(ranges_, [&](const Range& range) {
           const auto& [low, after] = range.low;
           const auto& [high, before] = range.high;
           const bool below = bounds.max && (after > 0 ? *bounds.max <= low : *bounds.max < low);
           const bool above = bounds.min && (before < 0 ? high <= *bounds.min : high < *bounds.min);
           return !below && !above;
         });
}

}  // namespace lacuna::host::follow
