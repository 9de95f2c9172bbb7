#include "query/plan/exists_join.h"

#include <algorithm>
#include <optional>
#include <unordered_set>
#include <utility>
#include <vector>

#include "duckdb/planner/expression/bound_columnref_expression.hpp"
#include "duckdb/planner/expression/bound_comparison_expression.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/operator/logical_comparison_join.hpp"
#include "duckdb/planner/operator/logical_filter.hpp"
#include "query/plan/join_conditions.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::LogicalComparisonJoin;
using duck::LogicalOperator;
using Comparison = duck::ExpressionType;
using Type = duck::LogicalOperatorType;

// DuckDB calls the list of outer values a DELIM_GET.
bool ReadsOuterValues(const LogicalOperator& op) {
  return op.type == Type::LOGICAL_DELIM_GET ||
         std::ranges::any_of(op.children, [](const auto& one) { return ReadsOuterValues(*one); });
}

bool IsRowByRow(const LogicalOperator& op) {
  return op.type == Type::LOGICAL_PROJECTION || op.type == Type::LOGICAL_FILTER;
}

LogicalOperator& FirstJoinIn(LogicalOperator& op) {
  return IsRowByRow(op) ? FirstJoinIn(*op.children[0]) : op;
}

bool IsInnerJoin(const LogicalOperator& op) {
  if (op.type != Type::LOGICAL_COMPARISON_JOIN) return op.type == Type::LOGICAL_CROSS_PRODUCT;
  const auto& join = op.Cast<LogicalComparisonJoin>();
  return join.join_type == duck::JoinType::INNER && !join.predicate;
}

template <typename Replace>
ExpressionPtr WithColumns(ExpressionPtr expression, const Replace& replace) {
  duck::ExpressionIterator::VisitExpressionMutable<duck::BoundColumnRefExpression>(
      expression, [&](duck::BoundColumnRefExpression& column, ExpressionPtr& place) {
        place = replace(column.binding.column_index)->Copy();
      });
  return expression;
}

// An expression on the output of `op`, in terms of the columns of the first join in it.
ExpressionPtr AtJoin(ExpressionPtr value, const LogicalOperator& op) {
  if (op.type == Type::LOGICAL_PROJECTION) {
    value = WithColumns(std::move(value), [&](size_t i) { return op.expressions[i].get(); });
  }
  return IsRowByRow(op) ? AtJoin(std::move(value), *op.children[0]) : std::move(value);
}

// Whether the join does nothing but give each outer row the outcome for its own values. Where the
// subquery tests a value for equality, the optimizer may have put the other side in its place.
bool OnlyMatchesValuesBack(const LogicalComparisonJoin& exists, duck::idx_t values_table,
                           const duck::vector<duck::JoinCondition>& tests) {
  const auto& values = exists.duplicate_eliminated_columns;
  if (exists.conditions.size() != values.size()) return false;
  for (size_t i = 0; i < values.size(); ++i) {
    const duck::JoinCondition& back = exists.conditions[i];
    const ExpressionPtr right = AtJoin(back.right->Copy(), *exists.children[1]);
    const auto equal = std::ranges::find_if(tests, [&](const duck::JoinCondition& test) {
      return test.comparison == Comparison::COMPARE_EQUAL && test.left->Equals(*values[i]);
    });
    const bool tested = equal != tests.end();
    const bool same =
        right->Equals(duck::BoundColumnRefExpression(values[i]->return_type, {values_table, i})) ||
        (tested && right->Equals(*equal->right));
    const bool matches = back.comparison == Comparison::COMPARE_NOT_DISTINCT_FROM ||
                         (tested && back.comparison == Comparison::COMPARE_EQUAL);
    if (!same || !matches || !back.left->Equals(*values[i])) return false;
  }
  return true;
}

// All that a pair of rows must pass, in the first join of `op` and above it.
void ListTests(const LogicalOperator& op, std::vector<ExpressionPtr>& tests) {
  if (op.type == Type::LOGICAL_FILTER) {
    for (const auto& test : op.expressions) tests.push_back(AtJoin(test->Copy(), op));
  }
  if (op.type == Type::LOGICAL_COMPARISON_JOIN) {
    for (const duck::JoinCondition& condition : op.Cast<LogicalComparisonJoin>().conditions) {
      tests.push_back(duck::make_uniq<duck::BoundComparisonExpression>(
          condition.comparison, condition.left->Copy(), condition.right->Copy()));
    }
  }
  if (IsRowByRow(op)) ListTests(*op.children[0], tests);
}

// Empty unless the test compares outer values, which it puts on the left, with the subquery's.
std::optional<duck::JoinCondition> AsCondition(ExpressionPtr test, duck::idx_t values_table) {
  if (test->GetExpressionClass() != duck::ExpressionClass::BOUND_COMPARISON || test->IsVolatile()) {
    return std::nullopt;
  }
  auto& comparison = test->Cast<duck::BoundComparisonExpression>();
  duck::JoinCondition condition;
  condition.comparison = comparison.GetExpressionType();
  condition.left = std::move(comparison.left);
  condition.right = std::move(comparison.right);
  std::unordered_set<duck::idx_t> left;
  std::unordered_set<duck::idx_t> right;
  duck::LogicalJoin::GetExpressionBindings(*condition.left, left);
  duck::LogicalJoin::GetExpressionBindings(*condition.right, right);
  if (right.contains(values_table)) {
    std::swap(left, right);
    Flip(condition);
  }
  if (left != std::unordered_set{values_table} || right.contains(values_table)) return std::nullopt;
  return condition;
}

// The mark of an EXISTS is never null, but that of a join on `=` is when a key is null. With no
// null on the right, IS NOT DISTINCT FROM finds the same matches, and its mark is never null.
bool MakeMarkTwoValued(duck::vector<duck::JoinCondition>& conditions,
                       duck::vector<ExpressionPtr>& subquery_filters) {
  for (duck::JoinCondition& condition : conditions) {
    if (condition.comparison != Comparison::COMPARE_EQUAL ||
        condition.right->return_type.IsNested()) {
      return false;
    }
    condition.comparison = Comparison::COMPARE_NOT_DISTINCT_FROM;
    subquery_filters.push_back(IsNotNull(condition.right->Copy()));
  }
  return true;
}

// Null unless `op` is the list of outer values, perhaps filtered.
const LogicalOperator* OuterValuesIn(const LogicalOperator& op) {
  const LogicalOperator& source = op.type == Type::LOGICAL_FILTER ? *op.children[0] : op;
  return source.type == Type::LOGICAL_DELIM_GET ? &source : nullptr;
}

// The optimizer copies a filter on the subquery's side of an equality to the outer values. Equal
// values compare alike, so such a comparison with a constant can go back. Null if it is another.
ExpressionPtr OnSubquerySide(const duck::Expression& filter,
                             const duck::vector<duck::JoinCondition>& conditions) {
  ExpressionPtr moved = filter.Copy();
  if (filter.GetExpressionClass() != duck::ExpressionClass::BOUND_COMPARISON &&
      filter.GetExpressionClass() != duck::ExpressionClass::BOUND_BETWEEN) {
    return nullptr;
  }
  bool all = true;
  duck::ExpressionIterator::EnumerateChildren(*moved, [&](ExpressionPtr& side) {
    const auto equal = std::ranges::find_if(conditions, [&](const duck::JoinCondition& one) {
      return one.comparison == Comparison::COMPARE_EQUAL && one.left->Equals(*side);
    });
    if (equal != conditions.end()) side = equal->right->Copy();
    all &= equal != conditions.end() || side->IsFoldable();
  });
  return all ? std::move(moved) : nullptr;
}

// An EXISTS as a join of the outer rows with the subquery, once that has been filtered.
struct FlatJoin {
  duck::vector<duck::JoinCondition> conditions;
  duck::vector<ExpressionPtr> subquery_filters;
};

// `values` is the side of the subquery's first join that has the outer values.
std::optional<FlatJoin> AsFlatJoin(const LogicalComparisonJoin& exists,
                                   const LogicalOperator& values) {
  const duck::idx_t values_table = OuterValuesIn(values)->GetTableIndex()[0];
  const auto on_outer_rows = [&](ExpressionPtr expression) {
    return WithColumns(std::move(expression),
                       [&](size_t i) { return exists.duplicate_eliminated_columns[i].get(); });
  };
  std::vector<ExpressionPtr> tests;
  ListTests(*exists.children[1], tests);
  FlatJoin flat;
  for (ExpressionPtr& test : tests) {
    auto condition = AsCondition(std::move(test), values_table);
    if (!condition) return std::nullopt;
    condition->left = on_outer_rows(std::move(condition->left));
    flat.conditions.push_back(*std::move(condition));
  }
  for (const ExpressionPtr& filter : values.expressions) {
    ExpressionPtr moved = OnSubquerySide(*on_outer_rows(filter->Copy()), flat.conditions);
    if (!moved) return std::nullopt;
    flat.subquery_filters.push_back(std::move(moved));
  }
  if (tests.empty() || !OnlyMatchesValuesBack(exists, values_table, flat.conditions)) return {};
  // Only a hash join can leave out some of its input's columns.
  const bool hashed = std::ranges::any_of(flat.conditions, IsEquality);
  if (!hashed && !exists.left_projection_map.empty()) return std::nullopt;
  if (exists.join_type == duck::JoinType::MARK &&
      !MakeMarkTwoValued(flat.conditions, flat.subquery_filters)) {
    return std::nullopt;
  }
  return flat;
}

void Flatten(duck::ClientContext& context, LogicalComparisonJoin& exists) {
  LogicalOperator& inner = FirstJoinIn(*exists.children[1]);
  if (exists.predicate || !IsInnerJoin(inner)) return;
  const size_t values_side = OuterValuesIn(*inner.children[0]) != nullptr ? 0 : 1;
  auto& subquery = inner.children[1 - values_side];
  if (OuterValuesIn(*inner.children[values_side]) == nullptr || ReadsOuterValues(*subquery) ||
      subquery->EstimateCardinality(context) >= exists.children[0]->EstimateCardinality(context)) {
    return;
  }
  std::optional<FlatJoin> flat = AsFlatJoin(exists, *inner.children[values_side]);
  if (!flat) return;

  auto filtered = duck::make_uniq<duck::LogicalFilter>();  // planned as nothing if it is empty
  filtered->expressions = std::move(flat->subquery_filters);
  filtered->children.push_back(std::move(subquery));
  exists.type = Type::LOGICAL_COMPARISON_JOIN;
  exists.conditions = std::move(flat->conditions);
  exists.children[1] = std::move(filtered);
  exists.duplicate_eliminated_columns.clear();
  exists.right_projection_map.clear();
  exists.join_stats.clear();
  exists.mark_types.clear();
  exists.filter_pushdown.reset();
}

}  // namespace

void PlanExistsAsJoins(duck::ClientContext& context, LogicalOperator& plan) {
  for (auto& child : plan.children) PlanExistsAsJoins(context, *child);
  if (plan.type != Type::LOGICAL_DELIM_JOIN) return;
  auto& join = plan.Cast<LogicalComparisonJoin>();
  const bool flipped = join.delim_flipped;
  if (join.join_type != (flipped ? duck::JoinType::RIGHT_SEMI : duck::JoinType::SEMI) &&
      join.join_type != duck::JoinType::MARK) {
    return;
  }
  if (flipped) Flip(join);
  Flatten(context, join);
  if (flipped && join.type == Type::LOGICAL_DELIM_JOIN) Flip(join);
}

}  // namespace lacuna::query
