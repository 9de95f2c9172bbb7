#include "query/prune/listed_values.h"

#include "duckdb/planner/expression/bound_comparison_expression.hpp"
#include "duckdb/planner/expression/bound_conjunction_expression.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "duckdb/planner/expression/bound_operator_expression.hpp"
#include "duckdb/planner/expression/bound_reference_expression.hpp"
#include "format/value_set.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::ExpressionType;

// Under a collation, texts with other bytes are equal too.
bool IsPlainText(const duck::LogicalType& type) {
  return type == duck::LogicalType::VARCHAR && duck::StringType::GetCollation(type).empty();
}

std::optional<ListedValues> Listed(const duck::Expression& column,
                                   const duck::vector<duck::Value>& values) {
  if (column.GetExpressionClass() != duck::ExpressionClass::BOUND_REF ||
      !IsPlainText(column.return_type)) {
    return std::nullopt;
  }
  ListedValues listed{column.Cast<duck::BoundReferenceExpression>().index};
  for (const duck::Value& value : values) {
    if (value.IsNull()) continue;
    if (!IsPlainText(value.type())) return std::nullopt;
    listed.hashes.push_back(format::HashForValueSet(duck::StringValue::Get(value)));
  }
  return listed;
}

std::optional<ListedValues> InConjunction(duck::ClientContext& context,
                                          const duck::BoundConjunctionExpression& conjunction) {
  const bool any = conjunction.GetExpressionType() == ExpressionType::CONJUNCTION_OR;
  std::optional<ListedValues> all;
  for (const auto& child : conjunction.children) {
    std::optional<ListedValues> one = FindListedValues(context, *child);
    if (!any && one) return one;
    if (!any) continue;
    if (!one || (all && all->slot != one->slot)) return std::nullopt;
    if (!all) all = ListedValues{one->slot};
    all->hashes.insert(all->hashes.end(), one->hashes.begin(), one->hashes.end());
  }
  return all;
}

}  // namespace

std::optional<ListedValues> FindListedValues(duck::ClientContext& context,
                                             const duck::Expression& condition) {
  switch (condition.GetExpressionType()) {
    case ExpressionType::COMPARE_EQUAL: {
      const auto& equal = condition.Cast<duck::BoundComparisonExpression>();
      if (!IsPlainText(equal.left->return_type)) return std::nullopt;
      if (const auto value = ConstantValue(context, *equal.right))
        return Listed(*equal.left, {*value});
      if (const auto value = ConstantValue(context, *equal.left))
        return Listed(*equal.right, {*value});
      return std::nullopt;
    }
    case ExpressionType::COMPARE_IN: {
      const auto& children = condition.Cast<duck::BoundOperatorExpression>().children;
      if (!IsPlainText(children[0]->return_type)) return std::nullopt;
      duck::vector<duck::Value> values;
      for (size_t i = 1; i < children.size(); ++i) {
        auto value = ConstantValue(context, *children[i]);
        if (!value) return std::nullopt;
        values.push_back(*std::move(value));
      }
      return Listed(*children[0], values);
    }
    case ExpressionType::BOUND_FUNCTION: {
      // `x IN $list` binds as one of these.
      const auto& call = condition.Cast<duck::BoundFunctionExpression>();
      if (call.function.name != "contains" && call.function.name != "list_contains")
        return std::nullopt;
      const auto list = ConstantValue(context, *call.children[0]);
      if (!list || list->IsNull() || list->type().id() != duck::LogicalTypeId::LIST)
        return std::nullopt;
      return Listed(*call.children[1], duck::ListValue::GetChildren(*list));
    }
    case ExpressionType::CONJUNCTION_AND:
    case ExpressionType::CONJUNCTION_OR:
      return InConjunction(context, condition.Cast<duck::BoundConjunctionExpression>());
    default:
      return std::nullopt;
  }
}

Predicate CompileFilePredicate(duck::ClientContext& context, const duck::Expression& condition) {
  Predicate by_bounds = CompilePredicate(context, condition);
  std::optional<ListedValues> listed = FindListedValues(context, condition);
  if (!listed) return by_bounds;
  return [by_bounds = std::move(by_bounds), listed = *std::move(listed)](SlotBounds slots) {
    Outcomes outcomes = by_bounds(slots);
    outcomes.may_be_true = outcomes.may_be_true &&
                           format::ValueSet(slots[listed.slot].value_set).MayHaveAny(listed.hashes);
    return outcomes;
  };
}

}  // namespace lacuna::query
