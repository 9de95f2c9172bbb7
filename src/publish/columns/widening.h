// Which column types can hold every value of which others. Types are as in format::Column.
#pragma once

#include <optional>
#include <string_view>

#include "format/bounds.h"

namespace lacuna::publish {

struct IntegerRange {
  format::Int128 min = 0;
  format::Int128 max = 0;
};

// Empty for a type that is not an integer.
std::optional<IntegerRange> RangeOf(std::string_view type);

// Whether casting from `narrow` to `wide` changes no value. Nanosecond timestamps span fewer years
// than others, so that cast is lossless only if `values`, the bounds of all that will be cast, fit.
bool HoldsWithoutLoss(std::string_view wide, std::string_view narrow, const format::Bounds& values);

}  // namespace lacuna::publish
