// Puts the operators of query/order in the place of the engine's windows and sorts.
#pragma once

#include "duckdb/planner/logical_operator.hpp"
#include "query/duck.h"

namespace lacuna::query {

// After all other planning.
void PlanOrderedOperators(duck::ClientContext& context,
                          duck::unique_ptr<duck::LogicalOperator>& plan);

}  // namespace lacuna::query
