// Join conditions that limit the difference of two times, such as abs(q.ts - t.ts) <= x.
#pragma once

#include "duckdb/planner/logical_operator.hpp"
#include "query/duck.h"

namespace lacuna::query {

// Before optimization. Writes them as bounds on the right side's time, which a window join takes.
void TurnGapsIntoBounds(duck::ClientContext& context,
                        duck::unique_ptr<duck::LogicalOperator>& plan);
// The same for `conditions`, which are over the two inputs of `join`.
void TurnGapsIntoBounds(duck::ClientContext& context, duck::LogicalOperator& join,
                        duck::vector<ExpressionPtr>& conditions);

}  // namespace lacuna::query
