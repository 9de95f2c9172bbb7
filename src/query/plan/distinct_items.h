// The engine gives an aggregate with DISTINCT its items in the order of a hash table or a tree.
#pragma once

#include "query/plan/row_order.h"
#include "query/plan/sort_keys.h"

namespace lacuna::query {

// What settles the ties in such a call's own ORDER BY.
OrderKeys KeysOfItems(const duck::vector<ExpressionPtr>& arguments);

// Before optimization. Has each window's call that can tell take its items by value, as under
// GROUP BY.
void OrderDistinctItemsOfWindows(RowOrder& order);

}  // namespace lacuna::query
