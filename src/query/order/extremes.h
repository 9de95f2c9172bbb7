// Aggregates that take their value from one row: arg_min and arg_max, and first, last and any_value
// once they have been made into those. Of rows that tie, each takes the first in its ORDER BY.
#pragma once

#include "duckdb/planner/expression/bound_aggregate_expression.hpp"
#include "query/duck.h"

namespace lacuna::query {

// Of the names of the functions that take their place here.
inline constexpr const char* kOwnExtremePrefix = "extreme_";

bool IsExtreme(const duck::AggregateFunction& function);
bool IsExtreme(const duck::BoundAggregateExpression& call);
// Equal rows make no difference to the one that an extreme takes. Throws if it takes several, since
// their ties could not be settled.
bool HeedsDistinct(const duck::AggregateFunction& function);

// For an extreme that has an ORDER BY: its key as a BLOB in which no two rows tie.
ExpressionPtr KeyWithTies(duck::ClientContext& context, const duck::BoundAggregateExpression& call);

// For an extreme that will be given its rows, and will merge its states, in the rising order of the
// first key of its ORDER BY. Returns false unless its types let its state be plain bytes.
bool SettleTiesByArrival(duck::ClientContext& context, duck::BoundAggregateExpression& call);

// If the call is an extreme, takes its ORDER BY into its state, so that rows may come in any order.
// With more keys than `places_max` there, it stays the engine's function, of KeyWithTies.
void SettleTiesByKeys(duck::ClientContext& context, ExpressionPtr& aggregate,
                      size_t places_max = SIZE_MAX);

}  // namespace lacuna::query
