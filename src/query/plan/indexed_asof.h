// An ASOF join that sorts neither side.
//
// DuckDB's own sorts both by key and time. Ticks come in order of time already, so this one only
// deals the right side's rows out to their keys, and the left side streams past. It keeps the right
// side in memory. A query that runs out of that is run again with the join of
// order/streamed_asof.h, and then with DuckDB's, which can spill.
#pragma once

#include "duckdb/planner/operator/logical_comparison_join.hpp"
#include "query/duck.h"

namespace lacuna::query {

// Whether it is an inner or left join of types that our joins know.
bool CanIndex(duck::ClientContext& context, duck::LogicalComparisonJoin& join);

// For an optimized plan. It takes over those joins, and
// readies the others for DuckDB's join.
void IndexAsofJoins(duck::ClientContext& context, duck::unique_ptr<duck::LogicalOperator>& plan);

// Whether IndexAsofJoins has put `op` above a join that streams.
bool IsStreamedAsof(duck::LogicalOperator& op);

}  // namespace lacuna::query
