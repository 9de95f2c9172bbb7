#include "query/plan/guarded_arguments.h"

#include <utility>

#include "duckdb/common/type_visitor.hpp"
#include "duckdb/planner/expression/list.hpp"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::ExpressionClass;

void Guard(ExpressionPtr& value, const duck::Expression& filter) {
  if (value->GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF || value->IsFoldable())
    return;
  // A copy of random() would choose other rows, and the engine has no CASE of arrays.
  if (filter.IsVolatile() ||
      duck::TypeVisitor::Contains(value->return_type, duck::LogicalTypeId::ARRAY)) {
    return;
  }
  ExpressionPtr null = Constant(duck::Value(value->return_type));
  value =
      duck::make_uniq<duck::BoundCaseExpression>(filter.Copy(), std::move(value), std::move(null));
}

void GuardAggregate(duck::BoundAggregateExpression& call) {
  if (!call.filter) return;
  for (ExpressionPtr& argument : call.children) Guard(argument, *call.filter);
  if (!call.order_bys) return;
  for (auto& key : call.order_bys->orders) Guard(key.expression, *call.filter);
}

void GuardWindow(duck::BoundWindowExpression& call) {
  if (!call.filter_expr) return;
  for (ExpressionPtr& argument : call.children) Guard(argument, *call.filter_expr);
  // Keys that the window's own order starts with are computed for every row anyway, and while
  // they are the same the engine sorts only once.
  if (!call.distinct && duck::BoundWindowExpression::GetSharedOrders(
                            call.orders, call.arg_orders) == call.arg_orders.size()) {
    return;
  }
  for (auto& key : call.arg_orders) Guard(key.expression, *call.filter_expr);
}

}  // namespace

void GuardFilteredArguments(duck::LogicalOperator& plan) {
  for (auto& child : plan.children) GuardFilteredArguments(*child);
  for (const ExpressionPtr& call : plan.expressions) {
    if (call->GetExpressionClass() == ExpressionClass::BOUND_AGGREGATE) {
      GuardAggregate(call->Cast<duck::BoundAggregateExpression>());
    } else if (call->GetExpressionClass() == ExpressionClass::BOUND_WINDOW) {
      GuardWindow(call->Cast<duck::BoundWindowExpression>());
    }
  }
}

}  // namespace lacuna::query
