// Has a scan give its row groups in another order than the table's, where that suits the operator
// above it. That operator must then settle ties by row numbers.
#pragma once

#include "duckdb/planner/bound_result_modifier.hpp"
#include "duckdb/planner/logical_operator.hpp"
#include "query/duck.h"

namespace lacuna::query {

// Whether it is one scan whose row groups are listed, under filters and projections.
bool CanReorderScan(duck::LogicalOperator& input);

// Files go by their values of `key`, and a file's row groups go backwards if it descends.
void ReorderScan(duck::ClientContext& context, duck::LogicalOperator& input,
                 const duck::BoundOrderByNode& key);

}  // namespace lacuna::query
