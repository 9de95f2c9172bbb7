// Small tools for DuckDB's comparison joins.
#pragma once

#include "duckdb/planner/operator/logical_comparison_join.hpp"
#include "query/duck.h"

namespace lacuna::query {

// `=` or IS NOT DISTINCT FROM.
bool IsEquality(const duck::JoinCondition& condition);

// Each swaps the two sides, and keeps the meaning.
void Flip(duck::JoinCondition& condition);
void Flip(duck::LogicalComparisonJoin& join);

}  // namespace lacuna::query
