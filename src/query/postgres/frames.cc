#include "query/postgres/frames.h"

#include <utility>

#include "duckdb/function/aggregate/distributive_function_utils.hpp"
#include "duckdb/function/function_binder.hpp"
#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/operator/logical_window.hpp"
#include "query/postgres/fences.h"
#include "query/types/expressions.h"

namespace lacuna::query::postgres {
namespace {

using duck::BoundWindowExpression;
using duck::LogicalType;
using duck::WindowBoundary;

// The binder has made the key plus or minus the offset of it. PostgreSQL's offsets are constants.
bool MayGoBack(duck::ClientContext& context, WindowBoundary kind, const ExpressionPtr& end) {
  if (kind != WindowBoundary::EXPR_PRECEDING_RANGE && kind != WindowBoundary::EXPR_FOLLOWING_RANGE)
    return false;
  const bool is_zoned = end->return_type == LogicalType::TIMESTAMP_TZ;
  if ((!is_zoned && end->return_type != LogicalType::TIMESTAMP) ||
      end->GetExpressionClass() != duck::ExpressionClass::BOUND_FUNCTION) {
    return false;
  }
  const auto offset =
      ConstantValue(context, *end->Cast<duck::BoundFunctionExpression>().children.back());
  if (!offset || offset->IsNull() || offset->type() != LogicalType::INTERVAL) return false;
  const duck::interval_t span = duck::IntervalValue::Get(*offset);
  return span.months != 0 ||
         (span.days != 0 && is_zoned && context.GetClientProperties().time_zone != "UTC");
}

ExpressionPtr FurthestSoFar(duck::ClientContext& context, const BoundWindowExpression& window,
                            const duck::Expression& end) {
  const bool descends = window.orders[0].type == duck::OrderType::DESCENDING;
  duck::vector<ExpressionPtr> arguments;
  arguments.push_back(end.Copy());
  const auto extreme = duck::FunctionBinder(context).BindAggregateFunction(
      descends ? duck::MinFunction::GetFunction() : duck::MaxFunction::GetFunction(),
      std::move(arguments));
  auto furthest = duck::make_uniq<BoundWindowExpression>(
      duck::ExpressionType::WINDOW_AGGREGATE, end.return_type,
      duck::make_uniq<duck::AggregateFunction>(extreme->function), std::move(extreme->bind_info));
  furthest->children = std::move(extreme->children);
  for (const ExpressionPtr& key : window.partitions) furthest->partitions.push_back(key->Copy());
  // The end of a row without a time stays null.
  furthest->partitions.push_back(IsNotNull(window.orders[0].expression->Copy()));
  furthest->orders.push_back(window.orders[0].Copy());
  furthest->start = WindowBoundary::UNBOUNDED_PRECEDING;
  furthest->end = WindowBoundary::CURRENT_ROW_ROWS;
  return furthest;
}

}  // namespace

void KeepFramesMoving(duck::Binder& binder, duck::LogicalOperator& plan) {
  for (auto& child : plan.children) KeepFramesMoving(binder, *child);
  if (plan.type != duck::LogicalOperatorType::LOGICAL_WINDOW) return;
  auto ends = duck::make_uniq<duck::LogicalWindow>(binder.GenerateTableIndex());
  for (const ExpressionPtr& call : plan.expressions) {
    auto& window = call->Cast<BoundWindowExpression>();
    if (IsOfDefinition(window)) continue;
    for (const auto& [kind, end] :
         {std::pair(window.start, &window.start_expr), std::pair(window.end, &window.end_expr)}) {
      if (!MayGoBack(binder.context, kind, *end)) continue;
      const duck::ColumnBinding column(ends->window_index, ends->expressions.size());
      ends->expressions.push_back(FurthestSoFar(binder.context, window, **end));
      *end = duck::make_uniq<duck::BoundColumnRefExpression>((*end)->return_type, column);
    }
  }
  if (ends->expressions.empty()) return;
  ends->AddChild(std::move(plan.children[0]));
  plan.children[0] = std::move(ends);
}

}  // namespace lacuna::query::postgres
