// The engine runs an aggregate with an ORDER BY by sorting all its rows. Ticks are nearly in order
// already, so this keeps each group's rows as they come, and at the end merges their rising runs.
#pragma once

#include "duckdb/planner/expression/bound_aggregate_expression.hpp"
#include "query/duck.h"

namespace lacuna::query {

// For a call with a Weighting. It takes over the ORDER BY if that is ascending, by one or two
// integers or times, of which the first is the call's time if it has one. The rows can't spill.
void GatherInsteadOfSorting(duck::BoundAggregateExpression& call);

}  // namespace lacuna::query
