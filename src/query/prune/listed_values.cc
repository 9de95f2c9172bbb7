#include "query/prune/listed_values.h"

#include <algorithm>
#include <functional>
#include <span>
#include <utility>

#include "duckdb/planner/expression/bound_cast_expression.hpp"
#include "duckdb/planner/expression/bound_comparison_expression.hpp"
#include "duckdb/planner/expression/bound_conjunction_expression.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "duckdb/planner/expression/bound_operator_expression.hpp"
#include "duckdb/planner/expression/bound_reference_expression.hpp"
#include "format/value_set.h"
#include "query/prune/key_set.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::ExpressionType;

// Under a collation, texts with other bytes are equal too.
bool IsPlainText(const duck::LogicalType& type) {
  return type == duck::LogicalType::VARCHAR && duck::StringType::GetCollation(type).empty();
}

class Finder {
 public:
  Finder(duck::ClientContext& context, TypesAgree agree) : context_(context), agree_(agree) {}

  std::optional<EqualValues> Find(const duck::Expression& condition) const {
    switch (condition.GetExpressionType()) {
      case ExpressionType::COMPARE_EQUAL: {
        const auto& equal = condition.Cast<duck::BoundComparisonExpression>();
        return SlotOf(*equal.left) ? Among(*equal.left, {&equal.right, 1})
                                   : Among(*equal.right, {&equal.left, 1});
      }
      case ExpressionType::COMPARE_IN: {
        const auto& children = condition.Cast<duck::BoundOperatorExpression>().children;
        return Among(*children[0], std::span(children.data(), children.size()).subspan(1));
      }
      case ExpressionType::BOUND_FUNCTION:
        return InCall(condition.Cast<duck::BoundFunctionExpression>());
      case ExpressionType::CONJUNCTION_AND:
      case ExpressionType::CONJUNCTION_OR:
        return InConjunction(condition.Cast<duck::BoundConjunctionExpression>());
      default:
        return std::nullopt;
    }
  }

 private:
  std::optional<size_t> SlotOf(const duck::Expression& column) const {
    if (column.GetExpressionClass() == duck::ExpressionClass::BOUND_CAST) {
      const duck::Expression& inner = *column.Cast<duck::BoundCastExpression>().child;
      return agree_(inner.return_type, column.return_type) ? SlotOf(inner) : std::nullopt;
    }
    if (column.GetExpressionClass() != duck::ExpressionClass::BOUND_REF ||
        !agree_(column.return_type, column.return_type)) {
      return std::nullopt;
    }
    return column.Cast<duck::BoundReferenceExpression>().index;
  }

  std::optional<EqualValues> Listed(const duck::Expression& column,
                                    duck::vector<duck::Value> values) const {
    std::erase_if(values, std::mem_fn(&duck::Value::IsNull));
    const auto agrees = [&](const duck::Value& one) {
      return agree_(column.return_type, one.type());
    };
    const std::optional<size_t> slot = SlotOf(column);
    if (!slot || !std::ranges::all_of(values, agrees)) return std::nullopt;
    return EqualValues{*slot, std::move(values)};
  }

  std::optional<EqualValues> Among(const duck::Expression& column,
                                   std::span<const ExpressionPtr> items) const {
    if (!SlotOf(column)) return std::nullopt;
    duck::vector<duck::Value> values;
    for (const ExpressionPtr& item : items) {
      auto value = ConstantValue(context_, *item);
      if (!value) return std::nullopt;
      values.push_back(*std::move(value));
    }
    return Listed(column, std::move(values));
  }

  std::optional<EqualValues> InCall(const duck::BoundFunctionExpression& call) const {
    if (const auto set = KeySetOf(call)) {
      const duck::Expression& column = *call.children[0];
      const auto keys = SlotOf(column) ? set->List() : std::nullopt;
      if (!keys) return std::nullopt;
      duck::vector<duck::Value> values;
      for (const int64_t key : *keys) values.push_back(duck::Value::BIGINT(key));
      return Listed(column, std::move(values));
    }
    // `x IN $list` binds as one of these.
    if (call.function.name != "contains" && call.function.name != "list_contains")
      return std::nullopt;
    const auto list = ConstantValue(context_, *call.children[0]);
    if (!list || list->IsNull() || list->type().id() != duck::LogicalTypeId::LIST)
      return std::nullopt;
    return Listed(*call.children[1], duck::ListValue::GetChildren(*list));
  }

  std::optional<EqualValues> InConjunction(
      const duck::BoundConjunctionExpression& conjunction) const {
    const bool any = conjunction.GetExpressionType() == ExpressionType::CONJUNCTION_OR;
    std::optional<EqualValues> all;
    for (const auto& child : conjunction.children) {
      std::optional<EqualValues> one = Find(*child);
      if (!any && one) return one;
      if (!any) continue;
      if (!one || (all && all->slot != one->slot)) return std::nullopt;
      if (!all) all = EqualValues{one->slot};
      all->values.insert(all->values.end(), one->values.begin(), one->values.end());
    }
    return all;
  }

  duck::ClientContext& context_;
  const TypesAgree agree_;
};

}  // namespace

std::optional<EqualValues> FindEqualValues(duck::ClientContext& context,
                                           const duck::Expression& condition, TypesAgree agree) {
  return Finder(context, agree).Find(condition);
}

std::optional<ListedValues> FindListedValues(duck::ClientContext& context,
                                             const duck::Expression& condition) {
  const auto equal = FindEqualValues(context, condition,
                                     [](const duck::LogicalType& a, const duck::LogicalType& b) {
                                       return IsPlainText(a) && IsPlainText(b);
                                     });
  if (!equal) return std::nullopt;
  ListedValues listed{equal->slot};
  for (const duck::Value& value : equal->values) {
    listed.hashes.push_back(format::HashForValueSet(duck::StringValue::Get(value)));
  }
  return listed;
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
