// What the frame of a window's call takes in.
#pragma once

#include "duckdb/planner/expression/bound_window_expression.hpp"
#include "query/duck.h"

namespace lacuna::query {

inline bool HasWholePartition(const duck::BoundWindowExpression& call) {
  using enum duck::WindowBoundary;
  const auto is_open = [&](duck::WindowBoundary edge) {
    return edge == UNBOUNDED_PRECEDING || edge == UNBOUNDED_FOLLOWING ||
           (call.orders.empty() && (edge == CURRENT_ROW_RANGE || edge == CURRENT_ROW_GROUPS));
  };
  return is_open(call.start) && is_open(call.end) &&
         call.exclude_clause == duck::WindowExcludeMode::NO_OTHER;
}

}  // namespace lacuna::query
