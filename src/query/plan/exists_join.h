// DuckDB answers a correlated EXISTS by reading all of the outer table first, to list the values
// that the subquery needs. A small subquery could have ruled most of that table out.
#pragma once

#include "duckdb/planner/logical_operator.hpp"
#include "query/duck.h"

namespace lacuna::query {

// In an optimized plan, makes a plain join of each EXISTS whose subquery is the smaller side
// and meets the outer rows only in comparisons. Its keys then prune like any join's.
void PlanExistsAsJoins(duck::ClientContext& context, duck::LogicalOperator& plan);

}  // namespace lacuna::query
