// The engine gives an aggregate with DISTINCT its items in the order of a hash table or a tree.
#pragma once

#include "duckdb/planner/logical_operator.hpp"
#include "query/plan/sort_keys.h"

namespace lacuna::query {

// What settles the ties in such a call's own ORDER BY.
OrderKeys KeysOfItems(const duck::vector<ExpressionPtr>& arguments);

// Before optimization. Has those that can tell take them by value, as they do under GROUP BY.
void OrderDistinctItemsOfWindows(duck::ClientContext& context, duck::LogicalOperator& plan);

}  // namespace lacuna::query
