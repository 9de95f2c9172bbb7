#include "query/plan/collated_counts.h"

#include <set>
#include <string_view>

#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/expression_binder.hpp"

namespace lacuna::query {
namespace {

void Check(duck::ClientContext& context, const std::string& name,
           const duck::vector<ExpressionPtr>& arguments) {
  static const std::set<std::string_view> kNames = {
      "approx_count_distinct", "approx_top_k", "entropy", "histogram", "histogram_exact", "mode"};
  if (!kNames.contains(name) || arguments[0]->return_type.id() != duck::LogicalTypeId::VARCHAR)
    return;
  ExpressionPtr collated = arguments[0]->Copy();
  duck::ExpressionBinder::PushCollation(context, collated, arguments[0]->return_type);
  if (!collated->Equals(*arguments[0]))
    throw duck::BinderException("%s can't follow a collation; use lower() instead", name);
}

}  // namespace

void RefuseCollatedCounts(duck::ClientContext& context, duck::LogicalOperator& plan) {
  for (const auto& child : plan.children) RefuseCollatedCounts(context, *child);
  for (const ExpressionPtr& call : plan.expressions) {
    if (call->GetExpressionClass() == duck::ExpressionClass::BOUND_AGGREGATE) {
      const auto& aggregate = call->Cast<duck::BoundAggregateExpression>();
      Check(context, aggregate.function.name, aggregate.children);
    } else if (call->GetExpressionType() == duck::ExpressionType::WINDOW_AGGREGATE) {
      const auto& window = call->Cast<duck::BoundWindowExpression>();
      Check(context, window.aggregate->name, window.children);
    }
  }
}

}  // namespace lacuna::query
