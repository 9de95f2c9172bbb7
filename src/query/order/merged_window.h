// A window that merges the runs which its input has in order already, and keeps the input's order.
//
// If the input can be read as parts, it streams. Otherwise it holds all its rows. It can't spill.
#pragma once

#include <vector>

#include "duckdb/execution/physical_plan_generator.hpp"
#include "query/duck.h"

namespace lacuna::query {

// Whether one operator can compute all these calls of window functions.
bool CanMergeWindow(duck::ClientContext& context, const duck::vector<ExpressionPtr>& calls);

// Its columns are those of `input`, which are null unless `used`, and then the calls'. `row_order`
// sorts the input's rows as row_order.h says, and may be null if no call can tell ties apart.
duck::PhysicalOperator& PlanMergedWindow(duck::ClientContext& context,
                                         duck::PhysicalPlanGenerator& planner,
                                         duck::PhysicalOperator& input,
                                         const duck::vector<ExpressionPtr>& calls,
                                         ExpressionPtr row_order, std::vector<bool> used);

}  // namespace lacuna::query
