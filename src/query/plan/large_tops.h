// A top-N keeps its rows and those that it skips in memory, in each thread, and can't spill them.
// A sort can, but is slower. So it is used once the query has run out of memory.
#pragma once

#include "duckdb/planner/logical_operator.hpp"
#include "query/duck.h"

namespace lacuna::query {

// After optimization and analysis. Notes each top-N of many rows, or makes a sort of it.
void PlanLargeTops(duck::ClientContext& context, duck::unique_ptr<duck::LogicalOperator>& plan);

}  // namespace lacuna::query
