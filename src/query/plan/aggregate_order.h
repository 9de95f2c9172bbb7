// An aggregate that can tell in which order its rows come gets that order as its ORDER BY.
#pragma once

#include "duckdb/planner/operator/logical_aggregate.hpp"
#include "query/plan/row_order.h"

namespace lacuna::query {

// Before optimization. It makes first, last and any_value into the extremes of order/extremes.h.
void OrderAggregates(RowOrder& order, duck::LogicalAggregate& op);

// After optimization, which may have moved the keys of extremes out of their sight.
void ShowKeysOfExtremes(duck::LogicalOperator& plan);
// Whether it is an extreme that was written without ORDER BY.
bool GoesOnlyByOrderOfRows(const duck::BoundAggregateExpression& call);
// Once partials have been ruled out. Has each extreme compare ties as they come, and not sort.
void CompareTiesInExtremes(duck::ClientContext& context, duck::LogicalOperator& plan);

}  // namespace lacuna::query
