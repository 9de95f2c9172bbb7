#include "query/plan/ordered_operators.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "duckdb/execution/operator/order/physical_order.hpp"
#include "duckdb/planner/column_binding_map.hpp"
#include "duckdb/planner/expression/bound_columnref_expression.hpp"
#include "duckdb/planner/expression/bound_window_expression.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/operator/list.hpp"
#include "query/order/merged_sort.h"
#include "query/order/merged_window.h"
#include "query/order/parts.h"
#include "query/plan/engine_frames.h"
#include "query/plan/hashed_lists.h"
#include "query/plan/indexed_asof.h"
#include "query/plan/leading_rows.h"
#include "query/plan/memory_steps.h"
#include "query/plan/row_order.h"
#include "query/plan/scan_order.h"
#include "query/plan/sort_keys.h"
#include "query/plan/substitute.h"
#include "query/plan/window_order.h"
#include "query/scan/table_scan.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::LogicalOperator;
using duck::PhysicalOperator;
using Plan = duck::unique_ptr<LogicalOperator>;
using Type = duck::LogicalOperatorType;
// The columns that are read above an operator. Empty if any may be.
using Used = std::optional<duck::column_binding_set_t>;

// Takes off the call that window_order.h may have added.
ExpressionPtr TakeTieBreaker(LogicalOperator& window) {
  if (window.expressions.back()->GetAlias() != kTieAlias) return nullptr;
  ExpressionPtr call = std::move(window.expressions.back());
  window.expressions.pop_back();
  return call;
}

class MergedWindow : public Substitute {
 public:
  PhysicalOperator& CreatePlan(duck::ClientContext& context,
                               duck::PhysicalPlanGenerator& planner) override {
    LogicalOperator& window = *children[0];
    const ExpressionPtr breaker = TakeTieBreaker(window);
    if (breaker) rows.order = std::move(breaker->Cast<duck::BoundWindowExpression>().orders.back());
    PhysicalOperator& merged =
        PlanMergedWindow(context, planner, planner.CreatePlan(*window.children[0]),
                         window.expressions, std::move(rows));
    return breaker ? WithColumn(planner, merged, Constant(duck::Value::BIGINT(1))) : merged;
  }

  WindowInput rows;
};

class MergedSort : public Substitute {
 public:
  PhysicalOperator& CreatePlan(duck::ClientContext& context,
                               duck::PhysicalPlanGenerator& planner) override {
    auto& sort = children[0]->Cast<duck::LogicalOrder>();
    PhysicalOperator& input = planner.CreatePlan(*sort.children[0]);
    duck::vector<duck::idx_t> columns = KeptColumns(sort.projection_map, input.types.size());
    const std::span own_keys(sort.orders.begin(), std::ranges::find_if(sort.orders, IsTieKey));
    if (PhysicalOperator* merged = PlanMergedSort(context, planner, input, own_keys, columns))
      return *merged;
    auto& plain = planner.Make<duck::PhysicalOrder>(types, std::move(sort.orders),
                                                    std::move(columns), estimated_cardinality);
    plain.children.push_back(input);
    return plain;
  }
};

// Whether the engine will give the rows in the order of row_order.h.
bool ComesInOrder(LogicalOperator& op) {
  const auto* window = dynamic_cast<MergedWindow*>(&op);
  if ((window != nullptr && !window->rows.is_reordered) || IsHashedList(op) || IsStreamedAsof(op))
    return ComesInOrder(*op.children[0]->children[0]);
  const bool keeps =
      IsLeadersSieve(op) || op.type == Type::LOGICAL_PROJECTION ||
      op.type == Type::LOGICAL_FILTER ||
      (op.type == Type::LOGICAL_UNION && op.Cast<duck::LogicalSetOperation>().setop_all);
  if (!keeps) return PlanOf(op) != nullptr;
  return std::ranges::all_of(op.children, [](const Plan& child) { return ComesInOrder(*child); });
}

// Where a query's chunks don't fit the disk together, each part is fetched as it is read.
void ListPartsOfSeries(duck::ClientContext& context, LogicalOperator& op) {
  if (QueryState::Of(context).series_fill_bytes() == 0) return;
  for (Plan& child : op.children) ListPartsOfSeries(context, *child);
  ScanPlan* plan = PlanOf(op);
  if (plan == nullptr || plan->wave || plan->unfetched || plan->many_waves ||
      !plan->late_conditions.empty())
    return;
  auto all =
      plan->sifted ? *plan->sifted : ListRowGroups(context, ShapeOf(op.Cast<duck::LogicalGet>()));
  if (all) plan->unfetched = std::make_shared<Wave>(*std::move(all));
}

Used UsedBelow(LogicalOperator& op, Used used) {
  switch (op.type) {
    case Type::LOGICAL_PROJECTION:
    case Type::LOGICAL_AGGREGATE_AND_GROUP_BY:
      break;
    case Type::LOGICAL_FILTER:
    case Type::LOGICAL_WINDOW:
    case Type::LOGICAL_ORDER_BY:
      if (used) break;
      [[fallthrough]];
    default:
      return std::nullopt;
  }
  if (!used) used.emplace();
  duck::LogicalOperatorVisitor::EnumerateExpressions(op, [&](ExpressionPtr* expression) {
    duck::ExpressionIterator::VisitExpression<duck::BoundColumnRefExpression>(
        **expression, [&](const auto& column) { used->insert(column.binding); });
  });
  return used;
}

// A lead is a lag in the opposite order, which need not wait for the end of its partition.
void TurnLeadsRound(LogicalOperator& window) {
  const auto is_lead = [](const ExpressionPtr& call) {
    return call->GetExpressionType() == duck::ExpressionType::WINDOW_LEAD;
  };
  const auto can_turn = [&](const ExpressionPtr& call) {
    return is_lead(call) || call->GetAlias() == kTieAlias;
  };
  if (!std::ranges::all_of(window.expressions, can_turn)) return;
  for (ExpressionPtr& call : window.expressions) {
    if (is_lead(call)) call->SetExpressionTypeUnsafe(duck::ExpressionType::WINDOW_LAG);
    Reverse(call->Cast<duck::BoundWindowExpression>().orders);
  }
}

// Groups come out of a hash table in no order.
bool IsOfGroups(const LogicalOperator& op) {
  if (op.type == Type::LOGICAL_AGGREGATE_AND_GROUP_BY) return true;
  return !op.children.empty() &&
         std::ranges::all_of(op.children, [](const Plan& child) { return IsOfGroups(*child); });
}

void PlanWindow(duck::ClientContext& context, Plan& place) {
  ExpressionPtr breaker = TakeTieBreaker(*place);
  const bool can_merge = CanMergeWindow(context, place->expressions);
  if (breaker) place->expressions.push_back(std::move(breaker));
  if (!can_merge || IsOfGroups(*place) || ShowsItsSort(*place) ||
      HasTakenStep(context, MemoryStep::kUseEnginesSorts))
    return RepeatRoundingOfFrames(context, *place);
  if (ComesInOrder(*place->children[0])) ListPartsOfSeries(context, *place);
  auto merged = duck::make_uniq<MergedWindow>();
  const auto& order = place->expressions[0]->Cast<duck::BoundWindowExpression>().orders;
  merged->rows.is_reordered = !order.empty() && CanReorderScan(*place->children[0]) &&
                              HasTakenStep(context, MemoryStep::kReorderScansForWindows);
  if (merged->rows.is_reordered) {
    TurnLeadsRound(*place);
    ReorderScan(context, *place->children[0], order[0]);
  }
  // It gives its rows as they came, which the operators above must not take for their order.
  merged->rows.is_reordered |= RanksRows(*place);
  Substitute::Put(context, std::move(merged), place);
}

void PlanSort(duck::ClientContext& context, Plan& place) {
  auto& sort = place->Cast<duck::LogicalOrder>();
  if (sort.orders.empty() || !ComesInOrder(*sort.children[0])) return;
  if (IsTieKey(sort.orders[0])) {
    auto columns = duck::make_uniq<duck::LogicalFilter>();
    columns->projection_map = std::move(sort.projection_map);
    columns->AddChild(std::move(sort.children[0]));
    place = std::move(columns);
  } else if (!HasTakenStep(context, MemoryStep::kUseEnginesSorts)) {
    ListPartsOfSeries(context, *place);
    Substitute::Put(context, duck::make_uniq<MergedSort>(), place);
  }
}

// A window's first rows, which the optimizer has made into a top-N by their order.
void PlanTop(Plan& place) {
  auto& top = place->Cast<duck::LogicalTopN>();
  if (!IsTieKey(top.orders[0]) || !ComesInOrder(*top.children[0])) return;
  const auto rows = [](duck::idx_t count) {
    return duck::BoundLimitNode::ConstantValue(static_cast<int64_t>(count));
  };
  auto limit = duck::make_uniq<duck::LogicalLimit>(rows(top.limit), rows(top.offset));
  limit->AddChild(std::move(top.children[0]));
  place = std::move(limit);
}

void Replace(duck::ClientContext& context, Plan& place) {
  SieveLeadingRows(context, *place);
  for (Plan& child : place->children) Replace(context, child);
  if (place->type == Type::LOGICAL_WINDOW) {
    PlanWindow(context, place);
  } else if (place->type == Type::LOGICAL_ORDER_BY) {
    PlanSort(context, place);
  } else if (place->type == Type::LOGICAL_TOP_N) {
    PlanTop(place);
  }
}

// What the operators above one do with its rows.
struct Uses {
  Used columns;
  bool feed_answer = true;
  BeforeAnswer before_answer = BeforeAnswer::kFirst;
};

void DescribeUses(duck::ClientContext& context, LogicalOperator& op, const Uses& uses) {
  if (auto* window = dynamic_cast<MergedWindow*>(&op)) {
    for (const duck::ColumnBinding& column : op.children[0]->children[0]->GetColumnBindings())
      window->rows.used.push_back(!uses.columns || uses.columns->contains(column));
    window->rows.feeds_answer = uses.feed_answer;
    window->rows.decline = WayToDecline(context, MemoryStep::kUseEnginesSorts);
    window->rows.may_start_late = uses.before_answer == BeforeAnswer::kNone;
    return DescribeUses(context, *op.children[0], uses);
  }
  const Uses below = {UsedBelow(op, uses.columns),
                      uses.feed_answer && op.type != Type::LOGICAL_AGGREGATE_AND_GROUP_BY,
                      BeforeAnswerBelow(op, uses.before_answer)};
  for (Plan& child : op.children) DescribeUses(context, *child, below);
}

}  // namespace

void PlanOrderedOperators(duck::ClientContext& context, Plan& plan) {
  HashLongInLists(context, plan);
  Replace(context, plan);
  DescribeUses(context, *plan, {});
}

}  // namespace lacuna::query
