// The aggregates of series/functions.h get their rows in order without being told to: by their time
// if they have one, and then as row_order.h says. In a window, window_order.h sees to that.
#pragma once

#include "query/plan/row_order.h"

namespace lacuna::query {

// Before optimization.
void OrderWeightedAggregates(RowOrder& order);
// After it. Spares those that it can their sort: see series/gathered.h.
void GatherWeightedAggregates(duck::ClientContext& context, duck::LogicalOperator& plan);

}  // namespace lacuna::query
