#include "query/series/nan_quantiles.h"

#include "duckdb/planner/expression/bound_window_expression.hpp"

namespace lacuna::query {

void LetQuantilesTakeNan(duck::LogicalOperator& plan) {
  for (auto& child : plan.children) LetQuantilesTakeNan(*child);
  if (plan.type != duck::LogicalOperatorType::LOGICAL_WINDOW) return;
  for (ExpressionPtr& expression : plan.expressions) {
    auto& call = expression->Cast<duck::BoundWindowExpression>();
    if (call.aggregate && call.aggregate->window_init != nullptr &&
        call.children[0]->return_type.IsFloating())
      call.expr_stats.clear();
  }
}

}  // namespace lacuna::query
