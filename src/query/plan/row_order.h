// Gives the rows of any part of a plan an order that no thread or optimization can change.
//
// A table's rows are in the table's order, and so are those of VALUES and of a client's table.
// Filters, projections, windows, CTEs and unnest keep it. ORDER BY comes before it, UNION ALL puts
// its first part first, and a join goes by its left side and then its right. Rows that stand for
// several, such as groups, go by their values.
#pragma once

#include "duckdb/planner/binder.hpp"
#include "duckdb/planner/bound_result_modifier.hpp"
#include "duckdb/planner/operator/logical_get.hpp"
#include "query/duck.h"

namespace lacuna::query {

// Before optimization. Returns a BIGINT or a BLOB that sorts the rows of `place` in that order. It
// adds the columns which that needs, at the end, to `place` and to the CTEs in `root` that it
// reads.
ExpressionPtr OrderOfRows(duck::Binder& binder, duck::LogicalOperator& root,
                          duck::unique_ptr<duck::LogicalOperator>& place);

// The column of a published table's scan that has its row numbers. It is added if need be.
ExpressionPtr RowNumbersOf(duck::LogicalGet& scan);
duck::vector<ExpressionPtr> ColumnsOf(duck::LogicalOperator& op);
duck::BoundOrderByNode Ascending(ExpressionPtr key);

// A BLOB that sorts by the first of the values, then by the second, and so on, with nulls last.
ExpressionPtr AscendingKey(duck::ClientContext& context, duck::vector<ExpressionPtr> values);

}  // namespace lacuna::query
