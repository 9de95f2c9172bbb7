#include "query/plan/joins.h"

#include <algorithm>
#include <set>
#include <utility>

#include "duckdb/planner/operator/list.hpp"
#include "query/plan/side_filter.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::ExpressionType;
using duck::JoinType;
using duck::LogicalOperator;
using Type = duck::LogicalOperatorType;

// The conditions of which bounds can say something. Every matching pair of rows meets them.
std::optional<JoinMatch> MatchOf(duck::ClientContext& context,
                                 const duck::LogicalComparisonJoin& join, const Lineage& lineage) {
  static const std::set<ExpressionType> kOrdering = {
      ExpressionType::COMPARE_EQUAL,       ExpressionType::COMPARE_NOT_DISTINCT_FROM,
      ExpressionType::COMPARE_LESSTHAN,    ExpressionType::COMPARE_LESSTHANOREQUALTO,
      ExpressionType::COMPARE_GREATERTHAN, ExpressionType::COMPARE_GREATERTHANOREQUALTO};
  JoinMatch match;
  for (const duck::JoinCondition& condition : join.conditions) {
    if (!kOrdering.contains(condition.comparison) || condition.right->IsVolatile()) continue;
    if (Condition scanned = lineage.Bounded(context, *condition.left)) {
      match.comparisons.push_back({std::move(scanned), condition.comparison});
      match.keys.emplace_back(condition.right->Copy().release());
    }
  }
  if (match.keys.empty()) return std::nullopt;
  return match;
}

JoinType TypeOf(const LogicalOperator& join) {
  return join.type == Type::LOGICAL_CROSS_PRODUCT ? JoinType::INNER
                                                  : join.Cast<duck::LogicalJoin>().join_type;
}

// Whether a left row without a match has no effect on the output.
bool DropsUnmatched(JoinType type) {
  return type == JoinType::INNER || type == JoinType::SEMI || type == JoinType::RIGHT ||
         type == JoinType::RIGHT_SEMI || type == JoinType::RIGHT_ANTI;
}

// If the rows were grouped, the match is on their keys. So a row that is left out of the scan
// belongs only to groups that the join drops, whatever is then missing from them.
void LearnFromKeys(duck::ClientContext& context, duck::LogicalComparisonJoin& join,
                   Lineage& lineage) {
  const bool marks = join.join_type == JoinType::MARK;
  if (!marks && !DropsUnmatched(join.join_type)) return;
  std::optional<JoinMatch> match = MatchOf(context, join, lineage);
  if (!match) return;
  if (marks) {
    lineage.sides[{join.mark_index, 0}] = {&join, std::move(match)};
    return;
  }
  lineage.plan().late_conditions.emplace_back([keys = WatchKeys(join, *match, lineage.plan())](
                                                  auto&, auto&) { return keys->ToCondition(); });
}

// This is how a scalar subquery joins the rows that use it.
void LearnFromRows(LogicalOperator& join, Lineage& lineage) {
  if (!DropsUnmatched(TypeOf(join))) return;
  for (const auto& column : join.children[1]->GetColumnBindings()) lineage.sides[column] = {&join};
  if (join.type == Type::LOGICAL_ANY_JOIN) {
    AddSideFilter(*join.Cast<duck::LogicalAnyJoin>().condition, lineage);
  }
}

}  // namespace

std::optional<duck::vector<duck::Value>> ItemsOfLongInList(
    const duck::LogicalComparisonJoin& join) {
  if (join.join_type != JoinType::MARK || join.children[1]->type != Type::LOGICAL_CHUNK_GET)
    return {};
  const auto& list = join.children[1]->Cast<duck::LogicalColumnDataGet>();
  if (list.table_index != join.mark_index || join.conditions.size() != 1) return {};
  duck::vector<duck::Value> items;
  for (const auto& row : list.collection->GetRows()) items.push_back(row.GetValue(0));
  return items;
}

bool DefineLongInList(const duck::LogicalComparisonJoin& join, Lineage& lineage) {
  const auto items = ItemsOfLongInList(join);
  if (!items) return false;
  ExpressionPtr value = lineage.Translate(*join.conditions[0].left);
  if (value && !value->return_type.IsNested())
    lineage.Define({join.mark_index, 0}, IsIn(std::move(value), *items));
  return true;
}

bool PassJoin(duck::ClientContext& context, LogicalOperator& join, Lineage& lineage,
              bool may_watch) {
  if (join.type == Type::LOGICAL_COMPARISON_JOIN) {
    auto& by_keys = join.Cast<duck::LogicalComparisonJoin>();
    if (DefineLongInList(by_keys, lineage)) return true;
    if (may_watch) LearnFromKeys(context, by_keys, lineage);
  } else if (may_watch) {
    LearnFromRows(join, lineage);
  }
  lineage.exact = false;
  const JoinType type = TypeOf(join);
  return type == JoinType::INNER || type == JoinType::SEMI || type == JoinType::LEFT ||
         type == JoinType::ANTI || type == JoinType::MARK;
}

std::shared_ptr<const JoinKeys> WatchKeys(LogicalOperator& join, const JoinMatch& match,
                                          ScanPlan& plan) {
  auto keys = std::make_shared<JoinKeys>(match.comparisons);
  duck::vector<ExpressionPtr> values;
  for (const Condition& key : match.keys) values.push_back(key->Copy());
  Watch(join.children[1], std::move(values), keys);
  plan.watchers.push_back(keys);
  return keys;
}

}  // namespace lacuna::query
