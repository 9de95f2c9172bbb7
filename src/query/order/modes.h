// mode(x ORDER BY keys) gives the first, by those keys, of the values that are commonest. The
// engine keeps and sorts every row for that.
#pragma once

#include "duckdb/planner/expression/bound_aggregate_expression.hpp"
#include "query/duck.h"

namespace lacuna::query {

// If the call is such a mode, has it keep only each value's count and least keys.
void CountModeWithoutSort(duck::ClientContext& context, duck::BoundAggregateExpression& call);

}  // namespace lacuna::query
