#include "query/plan/sort_ties.h"

#include <algorithm>
#include <set>
#include <string_view>
#include <utility>

#include "duckdb/optimizer/rule/ordered_aggregate_optimizer.hpp"
#include "duckdb/planner/expression/bound_columnref_expression.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "duckdb/planner/expression/bound_operator_expression.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/filter/constant_filter.hpp"
#include "duckdb/planner/operator/list.hpp"
#include "query/order/extremes.h"
#include "query/order/key_columns.h"
#include "query/plan/row_order.h"
#include "query/plan/tie_keys.h"
#include "query/plan/window_join.h"
#include "query/scan/table_scan.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::BoundAggregateExpression;
using duck::BoundColumnRefExpression;
using duck::BoundOrderByNode;
using duck::ExpressionClass;
using duck::LogicalOperator;
using Orders = duck::vector<BoundOrderByNode>;
using Plan = duck::unique_ptr<LogicalOperator>;
using Type = duck::LogicalOperatorType;

bool StreamsFromTable(LogicalOperator& op) {
  if (MayBeWindowJoin(op)) return false;
  const bool streams = op.type == Type::LOGICAL_PROJECTION || op.type == Type::LOGICAL_FILTER ||
                       op.type == Type::LOGICAL_COMPARISON_JOIN || PassesRowsOn(op);
  return streams ? StreamsFromTable(*op.children[0]) : PlanOf(op) != nullptr;
}

void AddKey(Orders& orders, BoundOrderByNode key) {
  const auto is_same = [&](const auto& one) { return one.expression->Equals(*key.expression); };
  if (std::ranges::any_of(orders, is_same)) return;
  key.expression->SetAlias(kTieAlias);
  orders.push_back(std::move(key));
}

void AddKeys(Orders& orders, const TieKeys& ties, const duck::vector<ExpressionPtr>& values) {
  for (const BoundOrderByNode& key : ties.keys) AddKey(orders, key.Copy());
  if (ties.complete) return;
  for (const ExpressionPtr& value : values) {
    if (!value->IsVolatile() && !value->IsFoldable()) AddKey(orders, Ascending(value->Copy()));
  }
}

// Whether rows that tie are the same in every column that the operator gives.
bool GivesOnlyItsKeys(LogicalOperator& op, const Orders& orders) {
  return std::ranges::all_of(ColumnsOf(op), [&](const ExpressionPtr& column) {
    return IsKeyType(column->return_type) && !column->return_type.IsFloating() &&
           std::ranges::any_of(orders,
                               [&](const auto& key) { return key.expression->Equals(*column); });
  });
}

void SettleSort(duck::Binder& binder, Plan& place, Orders& orders) {
  if (orders.empty() || orders.back().expression->GetAlias() == kTieAlias) return;
  if (GivesOnlyItsKeys(*place, orders)) return;
  KeepingColumns(place, [&] {
    if (place->type == Type::LOGICAL_ORDER_BY)
      place->Cast<duck::LogicalOrder>().projection_map.clear();
    const duck::vector<ExpressionPtr> values = ColumnsOf(*place->children[0]);
    AddKeys(orders, TieKeysOf(binder, place->children[0]), values);
  });
}

// With one key, the engine keeps rows that tie with its last from the top-N.
void AdmitTies(duck::LogicalTopN& top) {
  if (!top.dynamic_filter || top.orders.size() == 1) return;
  using enum duck::ExpressionType;
  top.dynamic_filter->filter->Cast<duck::ConstantFilter>().comparison_type =
      top.orders[0].type == duck::OrderType::DESCENDING ? COMPARE_GREATERTHANOREQUALTO
                                                        : COMPARE_LESSTHANOREQUALTO;
}

// The optimizer moves a sort key that several calls share into the projection below.
void TakeBackSortKeys(duck::LogicalAggregate& op) {
  if (op.children[0]->type != Type::LOGICAL_PROJECTION) return;
  auto& below = op.children[0]->Cast<duck::LogicalProjection>();
  for (size_t column = 0, count = below.expressions.size(); column < count; ++column) {
    const duck::Expression& shared = *below.expressions[column];
    if (shared.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION || shared.IsVolatile() ||
        shared.Cast<duck::BoundFunctionExpression>().function.name != "create_sort_key") {
      continue;
    }
    const ExpressionPtr key =
        std::exchange(below.expressions[column], Constant(duck::Value(shared.return_type)));
    for (ExpressionPtr& part : key->Cast<duck::BoundFunctionExpression>().children) {
      if (part->IsFoldable()) continue;
      const duck::ColumnBinding place(below.table_index, below.expressions.size());
      below.expressions.push_back(
          std::exchange(part, duck::make_uniq<BoundColumnRefExpression>(part->return_type, place)));
    }
    duck::LogicalOperatorVisitor::EnumerateExpressions(op, [&](ExpressionPtr* root) {
      duck::ExpressionIterator::VisitExpressionMutable<BoundColumnRefExpression>(
          *root, [&](BoundColumnRefExpression& use, ExpressionPtr& place) {
            if (use.binding == duck::ColumnBinding(below.table_index, column)) place = key->Copy();
          });
    });
  }
}

bool TellsTiesApart(const ExpressionPtr& expression) {
  const auto& call = expression->Cast<BoundAggregateExpression>();
  if (!call.order_bys || call.IsDistinct()) return IsExtreme(call);
  return !std::ranges::all_of(call.children, [&](const ExpressionPtr& argument) {
    return argument->IsFoldable() ||
           std::ranges::any_of(call.order_bys->orders,
                               [&](const auto& key) { return key.expression->Equals(*argument); });
  });
}

bool IsSorted(const LogicalOperator& op) {
  const bool keeps = op.type == Type::LOGICAL_PROJECTION || op.type == Type::LOGICAL_FILTER;
  return keeps ? IsSorted(*op.children[0]) : op.type == Type::LOGICAL_ORDER_BY;
}

bool TakesRowsAsTheyCome(const ExpressionPtr& expression) {
  static const std::set<std::string_view> kNames = {"any_value", "arbitrary",    "array_agg",
                                                    "first",     "group_concat", "last",
                                                    "list",      "listagg",      "string_agg"};
  const auto& call = expression->Cast<BoundAggregateExpression>();
  return !call.order_bys && !call.IsDistinct() && kNames.contains(call.function.name);
}

// A sort's rows reach an aggregate on several threads, so such a call is given the sort's order.
void InheritOrder(duck::Binder& binder, duck::LogicalAggregate& op) {
  if (!IsSorted(*op.children[0]) || std::ranges::none_of(op.expressions, TakesRowsAsTheyCome))
    return;
  const TieKeys order = TieKeysOf(binder, op.children[0]);
  for (ExpressionPtr& expression : op.expressions) {
    if (order.keys.empty() || !TakesRowsAsTheyCome(expression)) continue;
    auto& call = expression->Cast<BoundAggregateExpression>();
    call.order_bys = duck::make_uniq<duck::BoundOrderModifier>();
    AddKeys(call.order_bys->orders, order, call.children);
    bool changed = false;
    if (auto extreme = duck::OrderedAggregateOptimizer::Apply(binder.context, call, op.groups,
                                                              op.grouping_sets, changed))
      expression = std::move(extreme);
  }
}

void SettleDistinct(duck::Binder& binder, Plan& place) {
  auto& op = place->Cast<duck::LogicalDistinct>();
  if (op.distinct_type != duck::DistinctType::DISTINCT_ON) return;
  if (op.order_by) return SettleSort(binder, place, op.order_by->orders);
  if (!IsSorted(*op.children[0])) return;
  KeepingColumns(place, [&] {
    TieKeys order = TieKeysOf(binder, op.children[0]);
    if (order.keys.empty()) return;
    op.order_by = duck::make_uniq<duck::BoundOrderModifier>();
    op.order_by->orders = std::move(order.keys);
  });
}

void SettleAggregate(duck::Binder& binder, duck::LogicalAggregate& op) {
  if (std::ranges::none_of(op.expressions, TellsTiesApart)) return;
  TakeBackSortKeys(op);
  const TieKeys ties = TieKeysOf(binder, op.children[0]);
  for (ExpressionPtr& expression : op.expressions) {
    auto& call = expression->Cast<BoundAggregateExpression>();
    // Calls share a sort only if their keys are the same, so all get the longer ones.
    if (call.order_bys && !call.IsDistinct()) AddKeys(call.order_bys->orders, ties, call.children);
    if (!IsExtreme(call)) continue;
    Orders keys;
    AddKeys(keys, ties, call.children);
    SettleTiesByKeys(binder.context, expression, keys);
  }
}

}  // namespace

void KeepOrdersOfGroupKeys(LogicalOperator& plan) {
  for (const Plan& child : plan.children) KeepOrdersOfGroupKeys(*child);
  if (plan.type != Type::LOGICAL_AGGREGATE_AND_GROUP_BY) return;
  auto& op = plan.Cast<duck::LogicalAggregate>();
  for (const ExpressionPtr& expression : op.expressions) {
    const auto& order = expression->Cast<BoundAggregateExpression>().order_bys;
    if (!order || order->orders.empty() || !order->Copy()->Simplify(op.groups, op.grouping_sets))
      continue;
    auto key = duck::make_uniq<duck::BoundOperatorExpression>(
        duck::ExpressionType::OPERATOR_IS_NULL, duck::LogicalType::BOOLEAN);
    key->children.push_back(order->orders[0].expression->Copy());
    order->orders.push_back(Ascending(std::move(key)));
  }
}

void SettleTies(duck::Binder& binder, Plan& plan, TieStage stage) {
  for (Plan& child : plan->children) SettleTies(binder, child, stage);
  const bool may_have_partials =
      (plan->type == Type::LOGICAL_TOP_N || plan->type == Type::LOGICAL_AGGREGATE_AND_GROUP_BY) &&
      StreamsFromTable(*plan->children[0]);
  if (may_have_partials != (stage == TieStage::kAfterPartials)) return;
  if (plan->type == Type::LOGICAL_ORDER_BY) {
    SettleSort(binder, plan, plan->Cast<duck::LogicalOrder>().orders);
  } else if (plan->type == Type::LOGICAL_TOP_N) {
    auto& top = plan->Cast<duck::LogicalTopN>();
    SettleSort(binder, plan, top.orders);
    AdmitTies(top);
  } else if (plan->type == Type::LOGICAL_DISTINCT) {
    SettleDistinct(binder, plan);
  } else if (plan->type == Type::LOGICAL_AGGREGATE_AND_GROUP_BY) {
    SettleAggregate(binder, plan->Cast<duck::LogicalAggregate>());
    InheritOrder(binder, plan->Cast<duck::LogicalAggregate>());
  }
}

}  // namespace lacuna::query
