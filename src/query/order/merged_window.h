// A window that merges the runs which its input has in order already, and keeps the input's order.
//
// If the input can be read as parts, it streams. Otherwise it holds all its rows. It can't spill.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "duckdb/execution/physical_plan_generator.hpp"
#include "duckdb/planner/bound_result_modifier.hpp"
#include "query/duck.h"

namespace lacuna::query {

// Whether one operator can compute all these calls of window functions.
bool CanMergeWindow(duck::ClientContext& context, const duck::vector<ExpressionPtr>& calls);

struct WindowInput {
  // Settles ties as row_order.h does, or backwards. May be empty if no call can tell them apart.
  std::optional<duck::BoundOrderByNode> order;
  // Its rows do not leave in their order, as when its scan takes row groups in another.
  bool is_reordered = false;
  bool feeds_answer = true;  // The answer may begin before the window has ended.
  // The answer may have begun when it starts. So it can decline only as it is planned, by a sample.
  bool may_start_late = false;
  // It is called before any row is given, if the first rows have no runs worth merging.
  std::function<void()> decline;
  std::vector<bool> used;  // by column: whether anything above the window reads it
};

// Its columns are those of `input`, which are null unless they are used, and then the calls'.
duck::PhysicalOperator& PlanMergedWindow(duck::ClientContext& context,
                                         duck::PhysicalPlanGenerator& planner,
                                         duck::PhysicalOperator& input,
                                         const duck::vector<ExpressionPtr>& calls,
                                         WindowInput rows);

}  // namespace lacuna::query
