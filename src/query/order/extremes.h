// Aggregates that take their value from one row: arg_min and arg_max, and first, last and any_value
// with an ORDER BY, which the optimizer has made into those. Of rows that tie, `last` takes the
// last, and the others the first.
#pragma once

#include <span>

#include "duckdb/planner/expression/bound_aggregate_expression.hpp"
#include "query/duck.h"

namespace lacuna::query {

bool IsExtreme(const duck::BoundAggregateExpression& call);
bool TakesLastTie(const duck::BoundAggregateExpression& call);

// For a call that will be given its rows, and will merge its states, in their order. It leaves
// alone all but extremes whose value and key have a fixed size. The state is plain bytes.
void SettleTiesByArrival(duck::ClientContext& context, duck::BoundAggregateExpression& call);

// For an extreme whose rows come in any order, and have the order of `ties`.
void SettleTiesByKeys(duck::ClientContext& context, ExpressionPtr& extreme,
                      std::span<const duck::BoundOrderByNode> ties);

}  // namespace lacuna::query
