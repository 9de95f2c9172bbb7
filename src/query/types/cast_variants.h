// Casts that the binder adds, where they must not do all that a written cast does.
//
// A variant stays with its cast when the plan is copied. Two casts of different variants are not
// equal, so the optimizer never uses one for the other.
#pragma once

#include <cstdint>
#include <vector>

#include "duckdb/planner/expression/bound_cast_expression.hpp"
#include "query/duck.h"

namespace lacuna::query {

enum class CastVariant : uint8_t {
  // What `x::T` does.
  kPlain = 0,
  // Fails at a value that it would round or cut. The engine knows this number as one that can fail.
  kChecked = 1,
  // The rest are for one side of a comparison, and their results never leave it. They take a time
  // that nanoseconds can't hold, such as the year 9999, and give what compares as that time would:
  // the next value above it, the next below it, or one that equals no time. A month is 30 days to
  // them, as it is when two intervals are compared. They check other types as kChecked does.
  kNextAbove,
  kNextBelow,
  kEqualToNone,
};

// What a plain cast between two types that are not nested can lose without failing.
enum class Loss : uint8_t {
  kNothing,
  kPlacesOfText,   // '1.5' to INTEGER
  kTimeOfText,     // '2027-01-05 12:00' to DATE
  kPlaces,         // 1.5 to INTEGER
  kDigitsInFloat,  // 16777217 to FLOAT
  kTime,           // a TIMESTAMP to DATE
};

// The table. It gives kNothing where the language rounds by definition: for any number or text to
// DOUBLE, and for a decimal or text to FLOAT.
Loss LossOf(const duck::LogicalType& from, const duck::LogicalType& to);

// The type itself and those of all its parts, each once.
std::vector<duck::LogicalType> TypesWithin(const duck::LogicalType& type);

// kPlain, too, if `expression` is no cast.
CastVariant VariantOf(const duck::Expression& expression);
void SetVariant(duck::ClientContext& context, duck::BoundCastExpression& cast, CastVariant variant);

}  // namespace lacuna::query
