// Ways round wrong answers that DuckDB 1.4.3 gives. Its expression rules are in rewrite_rules.h.
#pragma once

#include "duckdb/planner/logical_operator.hpp"
#include "query/duck.h"

namespace lacuna::query {

// Once for each database, before its settings are locked.
void TurnOffFaultyPlans(duck::DBConfig& config);

// For a plan that has been optimized and analyzed.
void MendJoins(duck::LogicalOperator& plan);

}  // namespace lacuna::query
