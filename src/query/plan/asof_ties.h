// Which of several right rows with the same key and time an ASOF join takes: the last in their
// order (row_order.h) if it looks back, and the first if it looks ahead.
#pragma once

#include "duckdb/planner/operator/logical_comparison_join.hpp"
#include "query/plan/row_order.h"

namespace lacuna::query {

// Before optimization, once tolerances are out of the joins. Gives each ASOF join the order of its
// right side, in a form that the optimizer carries along.
void NoteAsofOrders(RowOrder& order);

// After optimization, one of these must be called for each ASOF join.
// Returns that order, over the right side's columns.
ExpressionPtr TakeAsofOrder(duck::LogicalComparisonJoin& join);
// For DuckDB's own join. Makes the order part of the time, so that no two rows tie.
void FoldOrderIntoTime(duck::ClientContext& context, duck::LogicalComparisonJoin& join);

}  // namespace lacuna::query
