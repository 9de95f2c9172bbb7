// A CTE that is used twice is materialized whole, though each use may need few of its rows.
#pragma once

#include <set>

#include "duckdb/planner/logical_operator.hpp"
#include "query/duck.h"

namespace lacuna::query {

// Whether `op` only filters and projects a published table, or one of the CTEs with these indexes.
bool IsPlainScan(duck::LogicalOperator& op, const std::set<duck::idx_t>& plain_ctes = {});

// Before optimization. A CTE runs once if it has a filter and its uses need all its rows and
// columns. Any other that is a plain scan runs once for each use.
void InlinePlainCtes(duck::LogicalOperator& plan);

}  // namespace lacuna::query
