#include "query/plan/collated_counts.h"

#include <set>
#include <string_view>

#include "duckdb/execution/expression_executor.hpp"
#include "duckdb/function/lambda_functions.hpp"
#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/expression_binder.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/inner_collations.hpp"

namespace lacuna::query {
namespace {

bool Counts(std::string_view name) { return name == "approx_count_distinct" || name == "entropy"; }

bool GivesValues(std::string_view name) {
  static const std::set<std::string_view> kNames = {"approx_top_k", "histogram", "histogram_exact",
                                                    "median",       "mode",      "quantile",
                                                    "quantile_disc"};
  return kNames.contains(name);
}

[[noreturn]] void Refuse(const std::string& name) {
  throw duck::BinderException("%s can't follow a collation; use lower() in place of COLLATE", name);
}

void Collate(duck::ClientContext& context, const std::string& name,
             duck::vector<ExpressionPtr>& arguments) {
  if (arguments.empty() || !duck::HasCollation(arguments[0]->return_type)) return;
  if (GivesValues(name)) Refuse(name);
  const duck::LogicalType type = arguments[0]->return_type;
  // It refuses a collation inside a nested value.
  if (Counts(name)) duck::ExpressionBinder::PushCollation(context, arguments[0], type);
}

// Such as list_mode, which is a macro for one of these.
void CheckAggregateOfList(duck::ClientContext& context, const duck::BoundFunctionExpression& call) {
  static const std::set<std::string_view> kNames = {"aggregate", "array_aggr", "array_aggregate",
                                                    "list_aggr", "list_aggregate"};
  if (!kNames.contains(call.function.name) || !duck::HasCollation(call.children[0]->return_type))
    return;
  const std::string name = duck::StringUtil::Lower(
      duck::ExpressionExecutor::EvaluateScalar(context, *call.children[1]).ToString());
  if (Counts(name) || GivesValues(name)) Refuse(name);
}

void Visit(duck::ClientContext& context, duck::Expression& expression) {
  if (expression.GetExpressionClass() == duck::ExpressionClass::BOUND_AGGREGATE) {
    auto& aggregate = expression.Cast<duck::BoundAggregateExpression>();
    Collate(context, aggregate.function.name, aggregate.children);
  } else if (expression.GetExpressionType() == duck::ExpressionType::WINDOW_AGGREGATE) {
    auto& window = expression.Cast<duck::BoundWindowExpression>();
    Collate(context, window.aggregate->name, window.children);
  } else if (expression.GetExpressionClass() == duck::ExpressionClass::BOUND_FUNCTION) {
    const auto& call = expression.Cast<duck::BoundFunctionExpression>();
    CheckAggregateOfList(context, call);
    const auto* lambda = dynamic_cast<duck::ListLambdaBindData*>(call.bind_info.get());
    if (lambda != nullptr && lambda->lambda_expr) Visit(context, *lambda->lambda_expr);
  }
  duck::ExpressionIterator::EnumerateChildren(
      expression, [&](duck::Expression& child) { Visit(context, child); });
}

}  // namespace

void CollateCounts(duck::ClientContext& context, duck::LogicalOperator& plan) {
  for (const auto& child : plan.children) CollateCounts(context, *child);
  duck::LogicalOperatorVisitor::EnumerateExpressions(
      plan, [&](ExpressionPtr* expression) { Visit(context, **expression); });
}

}  // namespace lacuna::query
