#include "query/plan/asof_ties.h"

#include <algorithm>
#include <utility>

#include "duckdb/planner/expression/bound_case_expression.hpp"
#include "duckdb/planner/expression/bound_operator_expression.hpp"
#include "query/plan/join_conditions.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::ExpressionType;
using duck::LogicalOperator;

void Note(RowOrder& order, LogicalOperator& op) {
  for (auto& child : op.children) Note(order, *child);
  if (op.type != duck::LogicalOperatorType::LOGICAL_ASOF_JOIN) return;
  auto& join = op.Cast<duck::LogicalComparisonJoin>();
  join.predicate = IsNotNull(order.ValueOf(join.children[1]));
}

// Sorts by `time`, then by `side`, then by `order`. It is null where the time is.
ExpressionPtr Moment(duck::ClientContext& context, ExpressionPtr time, int8_t side,
                     ExpressionPtr order) {
  OrderKeys parts;
  parts.push_back(Ascending(time->Copy()));
  parts.push_back(Ascending(Constant(duck::Value::TINYINT(side))));
  if (order) parts.push_back(Ascending(std::move(order)));
  return duck::make_uniq<duck::BoundCaseExpression>(IsNotNull(std::move(time)),
                                                    Encoded(context, parts),
                                                    Constant(duck::Value(duck::LogicalType::BLOB)));
}

}  // namespace

void NoteAsofOrders(RowOrder& order) { Note(order, *order.root()); }

ExpressionPtr TakeAsofOrder(duck::LogicalComparisonJoin& join) {
  const ExpressionPtr note = std::move(join.predicate);
  // The optimizer has worked out an order that is the same for all rows.
  if (note && note->IsFoldable()) return Constant(duck::Value::BIGINT(0));
  if (!note || note->GetExpressionType() != ExpressionType::OPERATOR_IS_NOT_NULL) {
    throw duck::InternalException("an ASOF join has lost the order of its rows");
  }
  return std::move(note->Cast<duck::BoundOperatorExpression>().children[0]);
}

void FoldOrderIntoTime(duck::ClientContext& context, duck::LogicalComparisonJoin& join) {
  duck::JoinCondition& time = *std::ranges::find_if_not(join.conditions, IsEquality);
  // A left row goes after the right rows of its own time, or before them all.
  const bool after = time.comparison == ExpressionType::COMPARE_GREATERTHANOREQUALTO ||
                     time.comparison == ExpressionType::COMPARE_LESSTHAN;
  time.left = Moment(context, std::move(time.left), after ? 1 : -1, nullptr);
  time.right = Moment(context, std::move(time.right), 0, TakeAsofOrder(join));
}

}  // namespace lacuna::query
