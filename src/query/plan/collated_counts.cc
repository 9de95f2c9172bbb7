#include "query/plan/collated_counts.h"

#include <set>
#include <string_view>

#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/expression_binder.hpp"

namespace lacuna::query {
namespace {

void Collate(duck::ClientContext& context, const std::string& name,
             duck::vector<ExpressionPtr>& arguments) {
  using Names = std::set<std::string_view>;
  static const Names kCounts = {"approx_count_distinct", "entropy"};
  static const Names kGiveValues = {"approx_top_k", "histogram", "histogram_exact", "mode"};
  if (!kCounts.contains(name) && !kGiveValues.contains(name)) return;
  ExpressionPtr& value = arguments[0];
  ExpressionPtr collated = value->Copy();
  // It refuses a collation inside a nested value.
  duck::ExpressionBinder::PushCollation(context, collated, value->return_type);
  if (value->return_type.id() != duck::LogicalTypeId::VARCHAR || collated->Equals(*value)) return;
  if (kGiveValues.contains(name))
    throw duck::BinderException("%s can't follow a collation; use lower() in place of COLLATE",
                                name);
  value = std::move(collated);
}

}  // namespace

void CollateCounts(duck::ClientContext& context, duck::LogicalOperator& plan) {
  for (const auto& child : plan.children) CollateCounts(context, *child);
  for (const ExpressionPtr& call : plan.expressions) {
    if (call->GetExpressionClass() == duck::ExpressionClass::BOUND_AGGREGATE) {
      auto& aggregate = call->Cast<duck::BoundAggregateExpression>();
      Collate(context, aggregate.function.name, aggregate.children);
    } else if (call->GetExpressionType() == duck::ExpressionType::WINDOW_AGGREGATE) {
      auto& window = call->Cast<duck::BoundWindowExpression>();
      Collate(context, window.aggregate->name, window.children);
    }
  }
}

}  // namespace lacuna::query
