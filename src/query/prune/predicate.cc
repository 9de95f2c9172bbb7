#include "query/prune/predicate.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "duckdb/planner/expression/bound_between_expression.hpp"
#include "duckdb/planner/expression/bound_comparison_expression.hpp"
#include "duckdb/planner/expression/bound_conjunction_expression.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "duckdb/planner/expression/bound_operator_expression.hpp"
#include "query/prune/key_set.h"
#include "query/types/bound_values.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::ExpressionType;
using format::Bounds;

Outcomes Unknown(SlotBounds /*slots*/) { return {}; }

bool MayBeNonNull(const Bounds& bounds) { return bounds.may_have_value || bounds.may_have_nan; }

// In SQL's order NaN equals itself and is above every number.
bool MayBeLess(const Bounds& a, const Bounds& b) {
  if (!a.may_have_value) return false;
  return b.may_have_nan || (b.may_have_value && (!a.min || !b.max || *a.min < *b.max));
}

bool MayBeEqual(const Bounds& a, const Bounds& b) {
  if (a.may_have_nan && b.may_have_nan) return true;
  return a.may_have_value && b.may_have_value && (!a.min || !b.max || *a.min <= *b.max) &&
         (!b.min || !a.max || *b.min <= *a.max);
}

Outcomes Negate(Outcomes outcomes) {
  std::swap(outcomes.may_be_true, outcomes.may_be_false);
  return outcomes;
}

Outcomes Compare(ExpressionType comparison, const Bounds& a, const Bounds& b) {
  const bool less = MayBeLess(a, b);
  const bool equal = MayBeEqual(a, b);
  const bool greater = MayBeLess(b, a);
  const bool null = a.may_have_null || b.may_have_null;
  switch (comparison) {
    case ExpressionType::COMPARE_EQUAL:
      return {equal, less || greater, null};
    case ExpressionType::COMPARE_NOTEQUAL:
      return {less || greater, equal, null};
    case ExpressionType::COMPARE_LESSTHAN:
      return {less, equal || greater, null};
    case ExpressionType::COMPARE_LESSTHANOREQUALTO:
      return {less || equal, greater, null};
    case ExpressionType::COMPARE_GREATERTHAN:
      return {greater, less || equal, null};
    case ExpressionType::COMPARE_GREATERTHANOREQUALTO:
      return {equal || greater, less, null};
    case ExpressionType::COMPARE_NOT_DISTINCT_FROM:
      return {equal || (a.may_have_null && b.may_have_null), less || greater || null, false};
    case ExpressionType::COMPARE_DISTINCT_FROM:
      return Negate(Compare(ExpressionType::COMPARE_NOT_DISTINCT_FROM, a, b));
    default:
      return {};
  }
}

Predicate Not(Predicate inner) {
  return [inner = std::move(inner)](SlotBounds slots) { return Negate(inner(slots)); };
}

Predicate All(std::vector<Predicate> parts) {
  return [parts = std::move(parts)](SlotBounds slots) {
    Outcomes all = {true, false, false};
    for (const Predicate& part : parts) {
      const Outcomes one = part(slots);
      if (!one.may_be_true && !one.may_be_null) return one;
      all = {all.may_be_true && one.may_be_true, all.may_be_false || one.may_be_false,
             all.may_be_null || one.may_be_null};
    }
    return all;
  };
}

class Compiler {
 public:
  explicit Compiler(duck::ClientContext& context) : context_(context) {}

  Predicate Compile(const duck::Expression& condition) {
    switch (condition.GetExpressionClass()) {
      case duck::ExpressionClass::BOUND_COMPARISON: {
        const auto& comparison = condition.Cast<duck::BoundComparisonExpression>();
        return Comparison(comparison.GetExpressionType(), *comparison.left, *comparison.right);
      }
      case duck::ExpressionClass::BOUND_BETWEEN: {
        const auto& between = condition.Cast<duck::BoundBetweenExpression>();
        return All({Comparison(between.LowerComparisonType(), *between.input, *between.lower),
                    Comparison(between.UpperComparisonType(), *between.input, *between.upper)});
      }
      case duck::ExpressionClass::BOUND_CONJUNCTION:
        return Conjunction(condition.Cast<duck::BoundConjunctionExpression>());
      case duck::ExpressionClass::BOUND_OPERATOR:
        return Operator(condition.Cast<duck::BoundOperatorExpression>());
      case duck::ExpressionClass::BOUND_FUNCTION:
        return KeySetOf(condition) ? InKeySet(condition.Cast<duck::BoundFunctionExpression>())
                                   : ListContains(condition.Cast<duck::BoundFunctionExpression>());
      default:
        return Comparison(ExpressionType::COMPARE_EQUAL, condition,
                          *Constant(duck::Value::BOOLEAN(true)));
    }
  }

 private:
  Predicate Comparison(ExpressionType type, const duck::Expression& left,
                       const duck::Expression& right) {
    // Nested values can compare as null even though neither is null.
    if (left.return_type != right.return_type || left.return_type.IsNested()) return Unknown;
    BoundsFunction a = CompileBounds(context_, left);
    BoundsFunction b = CompileBounds(context_, right);
    if (!a || !b) return Unknown;
    return [type, a = std::move(a), b = std::move(b)](SlotBounds slots) {
      return Compare(type, a(slots), b(slots));
    };
  }

  Predicate Conjunction(const duck::BoundConjunctionExpression& conjunction) {
    const bool any = conjunction.GetExpressionType() == ExpressionType::CONJUNCTION_OR;
    std::vector<Predicate> parts;
    for (const auto& child : conjunction.children) {
      parts.push_back(any ? Not(Compile(*child)) : Compile(*child));
    }
    return any ? Not(All(std::move(parts))) : All(std::move(parts));
  }

  Predicate Operator(const duck::BoundOperatorExpression& operation) {
    switch (operation.GetExpressionType()) {
      case ExpressionType::OPERATOR_NOT:
        return Not(Compile(*operation.children[0]));
      case ExpressionType::OPERATOR_IS_NULL:
        return IsNull(*operation.children[0]);
      case ExpressionType::OPERATOR_IS_NOT_NULL:
        return Not(IsNull(*operation.children[0]));
      case ExpressionType::COMPARE_IN:
        return In(operation);
      case ExpressionType::COMPARE_NOT_IN:
        return Not(In(operation));
      default:
        return Unknown;
    }
  }

  Predicate IsNull(const duck::Expression& expression) {
    BoundsFunction value = CompileBounds(context_, expression);
    if (!value) return Unknown;
    return [value = std::move(value)](SlotBounds slots) {
      const Bounds bounds = value(slots);
      return Outcomes{bounds.may_have_null, MayBeNonNull(bounds), false};
    };
  }

  Predicate In(const duck::BoundOperatorExpression& in) {
    duck::vector<duck::Value> list;
    for (size_t i = 1; i < in.children.size(); ++i) {
      auto item = ConstantValue(context_, *in.children[i]);
      if (!item) return Unknown;
      list.push_back(*std::move(item));
    }
    return Membership(*in.children[0], list);
  }

  Predicate InKeySet(const duck::BoundFunctionExpression& call) {
    BoundsFunction value = CompileBounds(context_, *call.children[0]);
    if (!value) return Unknown;
    return [value = std::move(value), keys = KeySetOf(call),
            scale = ScaleOf(call.children[0]->return_type)](SlotBounds slots) {
      const Bounds bounds = value(slots);
      if (!bounds.may_have_value || !bounds.min || !bounds.max)
        return Outcomes{bounds.may_have_value};
      // Values are whole units, so rounding their bounds towards zero loses none.
      return Outcomes{keys->MayHaveBetween(std::get<format::Int128>(*bounds.min) / scale,
                                           std::get<format::Int128>(*bounds.max) / scale)};
    };
  }

  // `x IN $list` binds as this function.
  Predicate ListContains(const duck::BoundFunctionExpression& call) {
    if (call.function.name != "contains" && call.function.name != "list_contains") return Unknown;
    const auto list = ConstantValue(context_, *call.children[0]);
    if (!list || list->IsNull() || list->type().id() != duck::LogicalTypeId::LIST) return Unknown;
    return Membership(*call.children[1], duck::ListValue::GetChildren(*list));
  }

  Predicate Membership(const duck::Expression& expression, const duck::vector<duck::Value>& list) {
    BoundsFunction value = CompileBounds(context_, expression);
    if (!value || !IsOrdered(expression.return_type)) return Unknown;
    Bounds specials = Bounds::NoRows();
    std::vector<format::Value> sorted;
    for (const duck::Value& item : list) {
      if (!item.IsNull() && item.type() != expression.return_type) return Unknown;
      Bounds bounds = BoundsOfValue(item);
      specials.may_have_null |= bounds.may_have_null;
      specials.may_have_nan |= bounds.may_have_nan;
      if (bounds.min) sorted.push_back(*std::move(bounds.min));
    }
    std::sort(sorted.begin(), sorted.end());
    return [value = std::move(value), sorted = std::move(sorted), specials](SlotBounds slots) {
      const Bounds bounds = value(slots);
      const auto first =
          bounds.min ? std::lower_bound(sorted.begin(), sorted.end(), *bounds.min) : sorted.begin();
      const bool overlaps =
          bounds.may_have_value && first != sorted.end() && (!bounds.max || *first <= *bounds.max);
      const bool one_listed_value = overlaps && bounds.min && bounds.min == bounds.max;
      return Outcomes{overlaps || (bounds.may_have_nan && specials.may_have_nan),
                      bounds.may_have_nan || (bounds.may_have_value && !one_listed_value),
                      bounds.may_have_null || specials.may_have_null};
    };
  }

  duck::ClientContext& context_;
};

}  // namespace

Predicate CompilePredicate(duck::ClientContext& context, const duck::Expression& condition) {
  return Compiler(context).Compile(condition);
}

}  // namespace lacuna::query
