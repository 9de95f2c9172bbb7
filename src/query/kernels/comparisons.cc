#include <cmath>
#include <type_traits>
#include <utility>

#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/logical_operator_visitor.hpp"
#include "query/kernels/dense_values.h"
#include "query/kernels/kernels.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::ExpressionClass;
using duck::ExpressionType;
using duck::LogicalType;
using Type = duck::LogicalOperatorType;

// A comparison, as the outcomes for which it holds.
enum Outcome : unsigned { kBelow = 1, kEqual = 2, kAbove = 4 };

unsigned OutcomesOf(ExpressionType comparison) {
  switch (comparison) {
    case ExpressionType::COMPARE_LESSTHAN:
      return kBelow;
    case ExpressionType::COMPARE_LESSTHANOREQUALTO:
      return kBelow | kEqual;
    case ExpressionType::COMPARE_EQUAL:
      return kEqual;
    case ExpressionType::COMPARE_NOTEQUAL:
      return kBelow | kAbove;
    case ExpressionType::COMPARE_GREATERTHANOREQUALTO:
      return kEqual | kAbove;
    case ExpressionType::COMPARE_GREATERTHAN:
      return kAbove;
    default:
      return 0;
  }
}

// NaN equals itself, and is above every number.
template <typename T>
unsigned Holds(unsigned outcomes, T a, T b) {
  int order = int{a > b} - int{a < b};
  if constexpr (std::is_floating_point_v<T>) {
    if (std::isunordered(a, b)) [[unlikely]]
      order = int{std::isnan(a)} - int{std::isnan(b)};
  }
  return (outcomes >> (order + 1)) & 1;
}

template <typename T>
duck::scalar_function_t Comparing(unsigned outcomes) {
  return [outcomes](duck::DataChunk& in, duck::ExpressionState&, duck::Vector& out) {
    const size_t count = in.size();
    const DenseValues<T> left(in.data[0], count);
    const DenseValues<T> right(in.data[1], count);
    std::transform(left.data(), left.data() + count, right.data(), StartFlat<uint8_t>(out),
                   [outcomes](T a, T b) { return Holds(outcomes, a, b); });
    left.AddNullsTo(out);
    right.AddNullsTo(out);
  };
}

// Neither end is null or NaN, so NaN lies outside.
duck::scalar_function_t Within(double low, double high) {
  return [low, high](duck::DataChunk& in, duck::ExpressionState&, duck::Vector& out) {
    const DenseValues<double> values(in.data[0], in.size());
    std::transform(values.data(), values.data() + in.size(), StartFlat<uint8_t>(out),
                   [low, high](double value) { return int{value >= low} & int{value <= high}; });
    values.AddNullsTo(out);
  };
}

ExpressionPtr CallOf(duck::scalar_function_t body, duck::vector<ExpressionPtr> arguments) {
  duck::vector<LogicalType> types;
  for (const ExpressionPtr& argument : arguments) types.push_back(argument->return_type);
  return duck::make_uniq<duck::BoundFunctionExpression>(
      LogicalType::BOOLEAN,
      duck::ScalarFunction("__lacuna_compare", types, LogicalType::BOOLEAN, std::move(body)),
      std::move(arguments), nullptr);
}

// The engine is quick enough with an integer and a constant.
ExpressionPtr QuickComparison(duck::BoundComparisonExpression& comparison) {
  const unsigned outcomes = OutcomesOf(comparison.GetExpressionType());
  const LogicalType type = comparison.left->return_type;
  const bool has_constant = comparison.left->IsFoldable() || comparison.right->IsFoldable();
  duck::scalar_function_t body;
  if (outcomes == 0 || type != comparison.right->return_type ||
      (has_constant && !type.IsFloating()) ||
      !WithKernelType(type, [&]<typename T>(T) { return body = Comparing<T>(outcomes), true; })) {
    return nullptr;
  }
  duck::vector<ExpressionPtr> sides;
  sides.push_back(std::move(comparison.left));
  sides.push_back(std::move(comparison.right));
  return CallOf(std::move(body), std::move(sides));
}

// NaN unless it is a constant number.
double EndOf(const duck::Expression& end, bool is_inclusive, double inwards) {
  if (end.GetExpressionClass() != ExpressionClass::BOUND_CONSTANT) return NAN;
  const duck::Value& value = end.Cast<duck::BoundConstantExpression>().value;
  if (value.IsNull() || value.type() != LogicalType::DOUBLE) return NAN;
  const double number = duck::DoubleValue::Get(value);
  if (!std::isfinite(number)) return NAN;
  return is_inclusive ? number : std::nextafter(number, inwards);
}

ExpressionPtr QuickBetween(duck::BoundBetweenExpression& between) {
  const double low = EndOf(*between.lower, between.lower_inclusive, INFINITY);
  const double high = EndOf(*between.upper, between.upper_inclusive, -INFINITY);
  if (between.input->return_type != LogicalType::DOUBLE || std::isunordered(low, high))
    return nullptr;
  duck::vector<ExpressionPtr> arguments;
  arguments.push_back(std::move(between.input));
  return CallOf(Within(low, high), std::move(arguments));
}

}  // namespace

void UseQuickComparisons(ExpressionPtr& expression, bool selects) {
  const ExpressionClass form = expression->GetExpressionClass();
  if (expression->IsFoldable()) return;
  if (form == ExpressionClass::BOUND_CASE) {
    auto& choice = expression->Cast<duck::BoundCaseExpression>();
    for (duck::BoundCaseCheck& check : choice.case_checks) {
      UseQuickComparisons(check.when_expr, true);
      UseQuickComparisons(check.then_expr, false);
    }
    return UseQuickComparisons(choice.else_expr, false);
  }
  const bool is_comparison =
      form == ExpressionClass::BOUND_COMPARISON || form == ExpressionClass::BOUND_BETWEEN;
  const std::string name = is_comparison ? expression->GetName() : "";
  duck::ExpressionIterator::EnumerateChildren(*expression, [&](ExpressionPtr& part) {
    UseQuickComparisons(part, selects && form == ExpressionClass::BOUND_CONJUNCTION);
  });
  if (!is_comparison) return;
  ExpressionPtr quick = form == ExpressionClass::BOUND_BETWEEN
                            ? QuickBetween(expression->Cast<duck::BoundBetweenExpression>())
                            : QuickComparison(expression->Cast<duck::BoundComparisonExpression>());
  if (!quick) return;
  // The engine selects by a comparison without a branch, but by a call's result with one.
  if (selects) {
    quick = duck::make_uniq<duck::BoundComparisonExpression>(
        ExpressionType::COMPARE_EQUAL, std::move(quick), Constant(duck::Value::BOOLEAN(true)));
  }
  quick->SetAlias(name);  // for EXPLAIN
  expression = std::move(quick);
}

void UseQuickComparisons(duck::LogicalOperator& plan) {
  for (auto& child : plan.children) UseQuickComparisons(*child);
  if (plan.type != Type::LOGICAL_FILTER && plan.type != Type::LOGICAL_PROJECTION &&
      plan.type != Type::LOGICAL_AGGREGATE_AND_GROUP_BY) {
    return;
  }
  duck::LogicalOperatorVisitor::EnumerateExpressions(plan, [&](ExpressionPtr* expression) {
    UseQuickComparisons(*expression, plan.type == Type::LOGICAL_FILTER);
  });
}

}  // namespace lacuna::query
