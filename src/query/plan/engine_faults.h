// Ways round wrong answers that DuckDB 1.4.3 gives. Its expression rules are in rewrite_rules.h.
#pragma once

#include "duckdb/planner/logical_operator.hpp"
#include "query/duck.h"

namespace lacuna::query {

// Once for each database, before its settings are locked.
void TurnOffFaultyPlans(duck::DBConfig& config);

// For an optimized plan, before it is analyzed.
void UndoFaultyFlips(duck::LogicalOperator& plan);
// And after.
void MendJoins(duck::LogicalOperator& plan);

}  // namespace lacuna::query
