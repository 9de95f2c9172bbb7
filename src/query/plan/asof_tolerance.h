// ASOF joins with a tolerance, such as `t.ts - q.ts < INTERVAL 1 SECOND`.
//
// A row's match is the nearest that meets all of the join's conditions. If a condition holds for
// every row nearer than one for which it holds, then it is enough to test the nearest row. So such
// a condition is taken out of the join and applied after it. Any other is refused.
#pragma once

#include "duckdb/planner/binder.hpp"
#include "duckdb/planner/logical_operator.hpp"
#include "query/duck.h"

namespace lacuna::query {

// For a plan that has not been optimized.
void ApplyTolerancesAfterAsofJoins(duck::Binder& binder,
                                   duck::unique_ptr<duck::LogicalOperator>& plan);

}  // namespace lacuna::query
