// The aggregates of series/functions.h get their rows in order without being told to: by their time
// if they have one, and then as row_order.h says.
#pragma once

#include "duckdb/planner/binder.hpp"
#include "query/duck.h"

namespace lacuna::query {

// Before optimization. The engine adds up a frame that is a whole partition in any order.
void OrderWeightedWindows(duck::Binder& binder, duck::LogicalOperator& plan);
// After optimization, and before ties are settled.
void OrderWeightedAggregates(duck::Binder& binder, duck::LogicalOperator& plan);

}  // namespace lacuna::query
