// A top-N keeps its rows and those that it skips in memory, in each thread, and can't spill them.
// Nor can DISTINCT ON spill the keys by which it chooses. A sort can, but is slower. So it is used
// once the query has run out of memory.
#pragma once

#include "duckdb/planner/binder.hpp"
#include "duckdb/planner/logical_operator.hpp"
#include "query/duck.h"

namespace lacuna::query {

// After optimization and analysis. Notes each top-N of many rows and each DISTINCT ON, or makes a
// sort of it.
void PlanLargeTops(duck::Binder& binder, duck::unique_ptr<duck::LogicalOperator>& plan);

}  // namespace lacuna::query
