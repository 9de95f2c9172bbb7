// Chooses the groupings that shared_groups/operator.h runs.
#pragma once

#include "duckdb/planner/logical_operator.hpp"
#include "query/duck.h"

namespace lacuna::query {

// For an optimized plan whose aggregates are final. Takes over those that it knows.
void PlanSharedGroups(duck::ClientContext& context, duck::unique_ptr<duck::LogicalOperator>& plan);

// Whether `input` has enough rows for it, and no earlier plan of the query has run out of memory.
bool MayShareGroups(duck::ClientContext& context, duck::LogicalOperator& input);

}  // namespace lacuna::query
