// Places values, and the bounds of values, in the order of an ORDER BY key.
#pragma once

#include <cstdint>
#include <optional>

#include "format/bounds.h"

namespace lacuna::query {

// A place in the order. The default is before every value.
struct Rank {
  enum class Tier : uint8_t {
    kNullFirst,
    kNanFirst,
    kAnyValueFirst,
    kValue,
    kAnyValueLast,
    kNanLast,
    kNullLast,
  };
  Tier tier = Tier::kNullFirst;
  format::Value value;  // in tier kValue
};

struct Ranking {
  bool descending = false;
  bool nulls_first = false;

  Rank OfNull() const { return {nulls_first ? Rank::Tier::kNullFirst : Rank::Tier::kNullLast}; }
  // An empty value is NaN, which SQL puts above every number.
  Rank Of(std::optional<format::Value> value) const;
  // No value within the bounds comes before the first, or after the second.
  Rank FirstIn(const format::Bounds& bounds) const;
  Rank LastIn(const format::Bounds& bounds) const;

  // Whether `a` comes strictly before `b`.
  bool operator()(const Rank& a, const Rank& b) const {
    if (a.tier != b.tier) return a.tier < b.tier;
    return a.tier == Rank::Tier::kValue && (descending ? b.value < a.value : a.value < b.value);
  }
};

}  // namespace lacuna::query
