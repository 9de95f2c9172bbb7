#include "query/scan/dependence.h"

#include <algorithm>
#include <set>
#include <string_view>

#include "duckdb/planner/expression/bound_aggregate_expression.hpp"
#include "duckdb/planner/expression/bound_window_expression.hpp"
#include "duckdb/planner/operator/logical_join.hpp"
#include "duckdb/planner/operator/logical_sample.hpp"
#include "query/sums/exact_aggregates.h"

namespace lacuna::query {
namespace {

using Type = duck::LogicalOperatorType;
using Names = std::set<std::string_view>;

// Whether it gives the same bits however its rows are divided. One that is not listed may not.
bool IsExact(const duck::AggregateFunction& function) {
  // clang-format off
  static const Names kOfAnyType = {
      "count", "count_star", "count_if", "countif", "min", "max", "first", "last", "any_value",
      "arbitrary", "arg_min", "argmin", "min_by", "arg_min_null", "arg_max", "argmax", "max_by",
      "arg_max_null", "bool_and", "bool_or", "bit_and", "bit_or", "bit_xor", "median", "quantile",
      "quantile_cont", "quantile_disc", "histogram", "list", "array_agg", "string_agg"};
  // clang-format on
  static const Names kOfWholeNumbers = {"sum", "avg", "mean"};
  return kOfAnyType.contains(function.name) ||
         (kOfWholeNumbers.contains(function.name) &&
          std::ranges::none_of(function.arguments, &duck::LogicalType::IsFloating));
}

bool IsInexact(const ExpressionPtr& expression) {
  if (WillRoundOnce(*expression)) return false;
  switch (expression->GetExpressionClass()) {
    case duck::ExpressionClass::BOUND_AGGREGATE:
      return !IsExact(expression->Cast<duck::BoundAggregateExpression>().function);
    case duck::ExpressionClass::BOUND_WINDOW: {
      const auto& aggregate = expression->Cast<duck::BoundWindowExpression>().aggregate;
      return aggregate && !IsExact(*aggregate);
    }
    default:
      return false;
  }
}

bool IsLongInList(const duck::LogicalOperator& join) {
  return join.Cast<duck::LogicalJoin>().join_type == duck::JoinType::MARK &&
         join.children[1]->type == Type::LOGICAL_CHUNK_GET;
}

}  // namespace

bool MayRound(const duck::LogicalOperator& op) {
  return std::ranges::any_of(op.expressions, IsInexact) || !HasRoomForExactStates(op);
}

Dependence DependenceOf(duck::LogicalOperator& plan) {
  Dependence most = MayRound(plan) ? Dependence::kRowGroups : Dependence::kRows;
  if (plan.type == Type::LOGICAL_SAMPLE &&
      plan.Cast<duck::LogicalSample>().sample_options->seed.IsValid()) {
    most = HasJoin(plan) ? Dependence::kVersion : Dependence::kRowGroups;
  }
  for (const auto& child : plan.children) most = std::max(most, DependenceOf(*child));
  return most;
}

bool IsJoin(const duck::LogicalOperator& op) {
  if (op.type == Type::LOGICAL_CROSS_PRODUCT) return true;
  return (op.type == Type::LOGICAL_COMPARISON_JOIN || op.type == Type::LOGICAL_DELIM_JOIN ||
          op.type == Type::LOGICAL_ANY_JOIN) &&
         !IsLongInList(op);
}

bool HasJoin(const duck::LogicalOperator& plan) {
  return IsJoin(plan) ||
         std::ranges::any_of(plan.children, [](const auto& child) { return HasJoin(*child); });
}

}  // namespace lacuna::query
