#include "query/plan/engine_frames.h"

#include <algorithm>

#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "query/series/functions.h"
#include "query/series/sliding.h"
#include "query/sums/exact_aggregates.h"
#include "query/types/window_frames.h"

namespace lacuna::query {
namespace {

// The binder has made a RANGE's bound of the key and the user's offset.
bool HasConstantOffset(duck::WindowBoundary edge, const ExpressionPtr& bound) {
  using enum duck::WindowBoundary;
  if (!bound || bound->IsFoldable()) return true;
  return (edge == EXPR_PRECEDING_RANGE || edge == EXPR_FOLLOWING_RANGE) &&
         bound->GetExpressionClass() == duck::ExpressionClass::BOUND_FUNCTION &&
         bound->Cast<duck::BoundFunctionExpression>().children.back()->IsFoldable();
}

// A slider is slow for frames that jump about, but these two kinds have no exact form.
bool SuitsSlider(const duck::BoundWindowExpression& call) {
  return Weighting::Of(call.bind_info.get()) != nullptr || IsPortsFloatTotal(call) ||
         (HasConstantOffset(call.start, call.start_expr) &&
          HasConstantOffset(call.end, call.end_expr));
}

}  // namespace

void RepeatRoundingOfFrames(duck::ClientContext& context, duck::LogicalOperator& window) {
  for (const ExpressionPtr& expression : window.expressions) {
    auto& call = expression->Cast<duck::BoundWindowExpression>();
    // With no key there is no sort, and so only one way to add the rows up.
    const bool has_keys = !call.partitions.empty() || !call.orders.empty();
    if (!call.aggregate || !has_keys || HasWholePartition(call)) continue;
    if (SuitsSlider(call) && SlideInEngine(context, call)) continue;
    // The tree then joins its states in order, so min() gives the first of 0.0 and -0.0.
    if (call.return_type.IsFloating() && call.arg_orders.empty())
      call.aggregate->order_dependent = duck::AggregateOrderDependent::ORDER_DEPENDENT;
    RoundOnce(call);
  }
}

}  // namespace lacuna::query
