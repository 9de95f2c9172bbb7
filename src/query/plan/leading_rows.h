// Finds where a query wants only the first rows of each key, and thins the others out beforehand.
#pragma once

#include "duckdb/planner/logical_operator.hpp"
#include "query/duck.h"

namespace lacuna::query {

// If `op` is a DISTINCT ON with an order, or a filter on the row_number or rank of the window below
// it, this puts the sieve of order/leaders_sieve.h under that.
void SieveLeadingRows(duck::ClientContext& context, duck::LogicalOperator& op);

bool IsLeadersSieve(const duck::LogicalOperator& op);

}  // namespace lacuna::query
