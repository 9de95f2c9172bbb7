// The conditions of a window join, and how one with prevailing() gets past the optimizer.
//
// A prevailing row is before its window's start, and a filter on the right side would change which
// row that is. The optimizer knows as much of an ASOF join. So while it runs, the join is an ASOF
// join on the window's end, and the start waits in its predicate, with the order of the right side.
#pragma once

#include <optional>

#include "duckdb/planner/operator/logical_comparison_join.hpp"
#include "query/plan/row_order.h"

namespace lacuna::query {

// Two of a join's conditions, which bound the same time of a right row from below and from above.
struct Band {
  size_t start;
  size_t end;
};
std::optional<Band> BandOf(const duck::LogicalComparisonJoin& join);
bool IsWindowKey(const duck::JoinCondition& condition);

// Before optimization. It refuses any other use of prevailing().
void HidePrevailingJoins(RowOrder& order, duck::unique_ptr<duck::LogicalOperator>& plan);
// First thing after optimization.
void RestorePrevailingJoins(duck::LogicalOperator& plan);

bool HasPrevailingStart(const duck::LogicalComparisonJoin& join);
// That order, from the start of a restored join. Null if the start does not prevail.
ExpressionPtr OrderOfPrevailing(const duck::Expression& start);
// Leaves the marker's argument in its place. Returns whether there was one.
bool TakeOutPrevailing(ExpressionPtr& start);

}  // namespace lacuna::query
