// A window sorts its input, and the engine's sort leaves ties and partitions in any order.
#pragma once

#include "query/plan/row_order.h"

namespace lacuna::query {

// Before optimization. Afterwards rows that tie in a window stand in the order of row_order.h.
// With `restores`, a window also gives its rows in that order wherever the query could tell.
void KeepOrderInWindows(RowOrder& order, bool restores);

// Whether the query can see that the window's rows come as the engine has sorted them. So they do
// where they had no order before, or it is not restored.
bool ShowsItsSort(const duck::LogicalOperator& window);

}  // namespace lacuna::query
