#include "query/plan/engine_faults.h"

#include <algorithm>
#include <utility>

#include "duckdb/planner/operator/logical_comparison_join.hpp"
#include "duckdb/planner/operator/logical_distinct.hpp"
#include "query/plan/join_conditions.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::ExpressionType;
using duck::LogicalOperator;
using Type = duck::LogicalOperatorType;

bool ChoosesRows(const LogicalOperator& op) {
  if (op.type == Type::LOGICAL_LIMIT || op.type == Type::LOGICAL_TOP_N) return true;
  if (op.type == Type::LOGICAL_DISTINCT &&
      op.Cast<duck::LogicalDistinct>().distinct_type == duck::DistinctType::DISTINCT_ON) {
    return true;
  }
  return std::ranges::any_of(op.children, [](const auto& child) { return ChoosesRows(*child); });
}

// A join's key range is pushed into scans below a LIMIT, which changes the rows that it keeps.
void KeepFiltersAboveLimits(duck::LogicalComparisonJoin& join) {
  if (join.filter_pushdown && ChoosesRows(*join.children[0])) {
    join.filter_pushdown->probe_info.clear();
  }
}

// An ASOF join looks for nulls in its first condition only. So a left row with a null time gets the
// latest right row of its key, a null in a second key matches a null, and a null in a first key
// that is compared with IS NOT DISTINCT FROM does not. An anti join also drops the rows in which it
// does find one. We add a first condition that is never null, and fails for just the left rows that
// can't match. A null time on the right sorts after every other, and is never chosen.
void KeepNullsFromMatching(duck::LogicalComparisonJoin& join) {
  if (join.conditions.size() == 1 && join.join_type != duck::JoinType::ANTI) return;
  duck::vector<ExpressionPtr> known;
  for (const duck::JoinCondition& condition : join.conditions) {
    if (condition.comparison == ExpressionType::COMPARE_NOT_DISTINCT_FROM) continue;
    known.push_back(IsNotNull(condition.left->Copy()));
  }
  duck::JoinCondition can_match;
  can_match.left = AllOf(std::move(known));
  can_match.right = Constant(duck::Value::BOOLEAN(true));
  can_match.comparison = ExpressionType::COMPARE_EQUAL;
  join.conditions.insert(join.conditions.begin(), std::move(can_match));
}

}  // namespace

void TurnOffFaultyPlans(duck::DBConfig& config) {
  // It takes an outer ASOF join for empty if either side is.
  config.options.disabled_optimizers.insert(duck::OptimizerType::EMPTY_RESULT_PULLUP);
  // It mistakes nulls in a correlated subquery that has `<>` or IS DISTINCT FROM. It also leaves
  // most plans that have a filter alone, and exists_join.h makes the joins that matter for pruning.
  config.options.disabled_optimizers.insert(duck::OptimizerType::DELIMINATOR);
}

// A semi or anti join that has been flipped, to build its table from the left side, takes all rows
// of a key for matched once one of them is. That ignores the conditions that are not equalities.
void UndoFaultyFlips(LogicalOperator& plan) {
  for (auto& child : plan.children) UndoFaultyFlips(*child);
  if (plan.type != Type::LOGICAL_COMPARISON_JOIN && plan.type != Type::LOGICAL_DELIM_JOIN) return;
  auto& join = plan.Cast<duck::LogicalComparisonJoin>();
  const bool flipped =
      join.join_type == duck::JoinType::RIGHT_SEMI || join.join_type == duck::JoinType::RIGHT_ANTI;
  if (flipped && !std::ranges::all_of(join.conditions, IsEquality)) Flip(join);
}

void MendJoins(LogicalOperator& plan) {
  for (auto& child : plan.children) MendJoins(*child);
  if (plan.type == Type::LOGICAL_COMPARISON_JOIN) {
    KeepFiltersAboveLimits(plan.Cast<duck::LogicalComparisonJoin>());
  } else if (plan.type == Type::LOGICAL_ASOF_JOIN) {
    KeepNullsFromMatching(plan.Cast<duck::LogicalComparisonJoin>());
  }
}

}  // namespace lacuna::query
