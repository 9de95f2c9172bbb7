#include "query/plan/goals.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "duckdb/function/aggregate/distributive_function_utils.hpp"
#include "duckdb/function/create_sort_key.hpp"
#include "duckdb/function/function_binder.hpp"
#include "duckdb/planner/expression/bound_aggregate_expression.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "duckdb/planner/filter/constant_filter.hpp"
#include "duckdb/planner/operator/logical_set_operation.hpp"
#include "query/order/extremes.h"
#include "query/plan/sort_keys.h"
#include "query/reuse/stored_ranks.h"
#include "query/scan/table_scan.h"
#include "query/types/bound_values.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::LogicalOperator;
using Type = duck::LogicalOperatorType;

// Beyond these a limit is planned as a whole scan: a probe keeps its rows' keys, and the footers of
// their row groups, in memory.
constexpr uint64_t kRankedRowsMax = 1'000'000;
constexpr uint64_t kLimitedRowGroupsMax = 4096;
// Each goal of a filtered scan may have to look at every row group again.
constexpr size_t kFilteredGoalsMax = 2;

bool IsSmallLimit(const Lineage& lineage, uint64_t rows) {
  const format::Summary& table = TableOf(lineage.scan()).root->tree.summary;
  return rows > 0 && table.row_groups > 0 &&
         rows / (1 + (table.rows / table.row_groups)) <= kLimitedRowGroupsMax;
}

bool IsFiltered(const Lineage& lineage) {
  return !lineage.scan().table_filters.filters.empty() || !lineage.plan().conditions.empty();
}

bool IsCountStar(const ExpressionPtr& expression) {
  const auto& aggregate = expression->Cast<duck::BoundAggregateExpression>();
  return aggregate.function.name == "count_star" && !aggregate.filter;
}

bool StreamsOnlyScan(LogicalOperator& op) {
  return op.type == Type::LOGICAL_PROJECTION ? StreamsOnlyScan(*op.children[0])
                                             : PlanOf(op) != nullptr;
}

// Whether it only passes on a scan's columns, so that no stand-in for a row can make it fail.
bool ComputesNothing(LogicalOperator& op) {
  if (op.type != Type::LOGICAL_PROJECTION) return PlanOf(op) != nullptr;
  const auto is_bare = [](const ExpressionPtr& value) {
    return value->GetExpressionClass() == duck::ExpressionClass::BOUND_COLUMN_REF ||
           value->IsFoldable();
  };
  return std::ranges::all_of(op.expressions, is_bare) && ComputesNothing(*op.children[0]);
}

ExpressionPtr MaxOf(duck::ClientContext& context, duck::Value constant) {
  duck::vector<ExpressionPtr> arguments;
  arguments.push_back(Constant(std::move(constant)));
  return duck::FunctionBinder(context).BindAggregateFunction(duck::MaxFunction::GetFunction(),
                                                             std::move(arguments));
}

// For a key of which bounds say nothing. Reading all of its columns first still pays, if most of
// the scan's columns are then needed only in the few row groups that have winners.
Condition KeyToReadFirst(const duck::Expression& key, uint64_t rows, const Lineage& lineage) {
  Condition value(lineage.Translate(key).release());
  if (!value || !IsOrdered(value->return_type)) return nullptr;
  std::set<size_t> used;
  ForEachReference(*value, [&](size_t slot) { used.insert(slot); });
  const size_t first = used.size() + lineage.scan().table_filters.filters.size();
  const auto& slots = lineage.scan().GetColumnIds();
  const size_t columns = slots.size() - std::ranges::count(slots, kRowNumberColumn,
                                                           &duck::ColumnIndex::GetPrimaryIndex);
  const bool pays =
      2 * first < columns && 2 * rows < TableOf(lineage.scan()).root->tree.summary.row_groups;
  return pays ? value : nullptr;
}

// The order in which the row with the least or the greatest `key` comes first.
SortKey ExtremeKey(duck::ClientContext& context, const duck::Expression& key, bool greatest,
                   const Lineage& lineage) {
  if (key.GetExpressionClass() == duck::ExpressionClass::BOUND_FUNCTION) {
    const auto& call = key.Cast<duck::BoundFunctionExpression>();
    const auto text = call.function.name == "create_sort_key" && call.children.size() == 2
                          ? ConstantValue(context, *call.children[1])
                          : std::nullopt;
    if (text) {
      const auto order = duck::OrderModifiers::Parse(text->ToString());
      return {lineage.Bounded(context, *call.children[0]),
              {greatest != (order.order_type == duck::OrderType::DESCENDING),
               greatest != (order.null_type == duck::OrderByNullType::NULLS_FIRST)}};
    }
  }
  return {lineage.Bounded(context, key), {.descending = greatest}};
}

// For min(key), max(key), arg_min(value, key), arg_max(value, key), and for first, last and
// any_value once they have been made into those.
std::optional<Goal> ExtremeGoal(duck::ClientContext& context,
                                const duck::BoundAggregateExpression& aggregate,
                                const Lineage& lineage) {
  const std::string& name = aggregate.function.name;
  const size_t arguments = IsExtreme(aggregate) ? 2 : name == "min" || name == "max" ? 1 : 0;
  if (arguments == 0 || aggregate.children.size() != arguments || aggregate.filter) return {};
  Goal goal = {1, ExtremeKey(context, *aggregate.children.back(),
                             name.find("max") != std::string::npos, lineage)};
  if (!goal.key->value) return {};
  goal.recall = StoredRanksFor;
  // Of the rows that tie, it may want another than the table's first.
  const auto* tie = aggregate.order_bys ? aggregate.order_bys->orders.data() : nullptr;
  goal.keep_ties = tie != nullptr && (!IsTieKey(*tie) || tie->type == duck::OrderType::DESCENDING);
  if (arguments == 1 || name.ends_with("_null")) return goal;
  ExpressionPtr value = lineage.Translate(*aggregate.children[0]);
  if (!value) return {};
  goal.only_if.reset(IsNotNull(std::move(value)).release());
  return goal;
}

duck::shared_ptr<duck::DynamicFilterData> NewPlaceForLastKey() {
  auto place = duck::make_shared_ptr<duck::DynamicFilterData>();
  place->filter = duck::make_uniq<duck::ConstantFilter>(duck::ExpressionType::COMPARE_EQUAL,
                                                        duck::Value::BIGINT(0));
  return place;
}

}  // namespace

void PlanLimit(duck::LogicalLimit& limit, const Lineage& lineage) {
  using duck::LimitNodeType;
  const LimitNodeType offset = limit.offset_val.Type();
  if (limit.limit_val.Type() != LimitNodeType::CONSTANT_VALUE ||
      (offset != LimitNodeType::UNSET && offset != LimitNodeType::CONSTANT_VALUE)) {
    return;
  }
  const uint64_t passed = offset == LimitNodeType::UNSET ? 0 : limit.offset_val.GetConstantValue();
  const uint64_t rows = limit.limit_val.GetConstantValue() + passed;
  if (!IsFiltered(lineage) && ComputesNothing(*limit.children[0]))
    lineage.plan().unused_rows = passed;
  if (!IsSmallLimit(lineage, rows - lineage.plan().unused_rows)) return;
  if (lineage.exact) {
    lineage.plan().goals.push_back({.rows = rows});
  } else {
    lineage.plan().on_demand.emplace();
  }
}

void HideLastKeyFromScans(duck::LogicalTopN& top) {
  if (top.dynamic_filter) top.dynamic_filter = NewPlaceForLastKey();
}

void PlanTopN(duck::ClientContext& context, duck::LogicalTopN& top, const Lineage& lineage) {
  const duck::BoundOrderByNode& order = top.orders[0];
  const uint64_t rows = top.limit + top.offset;
  if (rows > kRankedRowsMax || !IsSmallLimit(lineage, rows)) return;
  SortKey key = {lineage.Bounded(context, *order.expression),
                 {order.type == duck::OrderType::DESCENDING,
                  order.null_order == duck::OrderByNullType::NULLS_FIRST}};
  if (!key.value && lineage.exact) key.value = KeyToReadFirst(*order.expression, rows, lineage);
  if (!key.value) return;
  if (lineage.exact) {
    const bool has_more_keys = top.orders.size() > 1 && !IsTieKey(top.orders[1]);
    lineage.plan().goals.push_back({rows, key, has_more_keys, nullptr, StoredRanksFor});
    return;
  }
  if (!top.dynamic_filter && lineage.plan().in_union) return;
  // The optimizer has a top-N publish its last key only if that is a column of integers or text.
  if (!top.dynamic_filter) top.dynamic_filter = NewPlaceForLastKey();
  lineage.plan().on_demand = {key, top.dynamic_filter};
}

void PlanTurns(const std::vector<Lineage>& branches) {
  const auto stops = [](const Lineage& branch) { return branch.plan().on_demand.has_value(); };
  if (std::ranges::none_of(branches, stops)) return;
  std::set<const LogicalOperator*> unions;
  for (const Lineage& branch : branches) unions.insert(branch.unions.begin(), branch.unions.end());
  size_t parts = 1;
  for (const LogicalOperator* op : unions) parts += op->children.size() - 1;
  // Only a scan can be held to one thread. What last key another part leaves depends on timing.
  if (std::cmp_less(std::ranges::count(branches, false, &Lineage::grouped), parts)) {
    for (const Lineage& branch : branches) branch.plan().on_demand.reset();
    return;
  }
  std::shared_ptr<const LaterScan> later;
  for (const Lineage& branch : branches | std::views::reverse) {
    for (LogicalOperator* op : branch.unions)
      op->Cast<duck::LogicalSetOperation>().allow_out_of_order = false;
    if (!branch.grouped) branch.plan().later = later;
    if (stops(branch)) later = std::make_shared<LaterScan>(ShapeOf(branch.scan()), later);
  }
}

void PlanAggregate(duck::ClientContext& context, duck::LogicalAggregate& op,
                   const Lineage& lineage) {
  ScanPlan& plan = lineage.plan();
  if (!op.groups.empty() || op.grouping_sets.size() > 1 || !lineage.exact) return;
  if (std::ranges::all_of(op.expressions, IsCountStar)) {
    plan.counts_only = PlanOf(*op.children[0]) != nullptr;
    return;
  }
  // Next to a min or max, the count of a whole table is a constant.
  const uint64_t table_rows = TableOf(lineage.scan()).root->tree.summary.rows;
  const bool count_is_known =
      !IsFiltered(lineage) && table_rows > 0 && StreamsOnlyScan(*op.children[0]);
  std::vector<Goal> goals;
  for (const auto& expression : op.expressions) {
    if (count_is_known && IsCountStar(expression)) continue;
    auto goal = ExtremeGoal(context, expression->Cast<duck::BoundAggregateExpression>(), lineage);
    if (!goal) return;
    goals.push_back(*std::move(goal));
  }
  if (IsFiltered(lineage) && goals.size() > kFilteredGoalsMax) return;
  for (auto& expression : op.expressions) {
    if (!IsCountStar(expression)) continue;
    expression = MaxOf(context, duck::Value::BIGINT(static_cast<int64_t>(table_rows)));
    goals.push_back({.rows = 1});
  }
  plan.goals = std::move(goals);
}

bool IgnoresOrder(const duck::LogicalAggregate& op) {
  // The engine does not say so of every type's.
  static const std::set<std::string> kTotals = {"sum", "avg", "mean"};
  return std::ranges::all_of(op.expressions, [](const ExpressionPtr& one) {
    const auto& function = one->Cast<duck::BoundAggregateExpression>().function;
    return function.order_dependent == duck::AggregateOrderDependent::NOT_ORDER_DEPENDENT ||
           kTotals.contains(function.name);
  });
}

}  // namespace lacuna::query
