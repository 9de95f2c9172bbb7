#include "query/prune/ranking.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace lacuna::query {
namespace {

// The ranks that can be the first or the last within the bounds.
std::vector<Rank> Extremes(const Ranking& ranking, const format::Bounds& bounds) {
  std::vector<Rank> ranks;
  if (bounds.may_have_nan) ranks.push_back(ranking.Of(std::nullopt));
  if (bounds.may_have_value) {
    const auto& first = ranking.descending ? bounds.max : bounds.min;
    const auto& last = ranking.descending ? bounds.min : bounds.max;
    ranks.push_back(first ? ranking.Of(first) : Rank{Rank::Tier::kAnyValueFirst});
    ranks.push_back(last ? ranking.Of(last) : Rank{Rank::Tier::kAnyValueLast});
  }
  if (bounds.may_have_null || ranks.empty()) ranks.push_back(ranking.OfNull());
  return ranks;
}

}  // namespace

Rank Ranking::Of(std::optional<format::Value> value) const {
  if (!value) return {descending ? Rank::Tier::kNanFirst : Rank::Tier::kNanLast};
  return {Rank::Tier::kValue, *std::move(value)};
}

Rank Ranking::FirstIn(const format::Bounds& bounds) const {
  return std::ranges::min(Extremes(*this, bounds), *this);
}

Rank Ranking::LastIn(const format::Bounds& bounds) const {
  return std::ranges::max(Extremes(*this, bounds), *this);
}

}  // namespace lacuna::query
