#include "query/plan/series_order.h"

#include <algorithm>
#include <optional>

#include "duckdb/planner/expression/bound_window_expression.hpp"
#include "query/plan/row_order.h"
#include "query/plan/tie_keys.h"
#include "query/series/functions.h"
#include "query/series/gathered.h"

namespace lacuna::query {
namespace {

using duck::LogicalOperator;
using Type = duck::LogicalOperatorType;

bool HasWholePartition(const duck::BoundWindowExpression& call) {
  using enum duck::WindowBoundary;
  const auto is_open = [&](duck::WindowBoundary edge) {
    return edge == UNBOUNDED_PRECEDING || edge == UNBOUNDED_FOLLOWING ||
           (call.orders.empty() && (edge == CURRENT_ROW_RANGE || edge == CURRENT_ROW_GROUPS));
  };
  return is_open(call.start) && is_open(call.end);
}

void OrderWindows(duck::Binder& binder, LogicalOperator& root, LogicalOperator& op) {
  for (auto& child : op.children) OrderWindows(binder, root, *child);
  if (op.type != Type::LOGICAL_WINDOW) return;
  ExpressionPtr order;
  for (ExpressionPtr& expression : op.expressions) {
    auto& call = expression->Cast<duck::BoundWindowExpression>();
    const Weighting* weighting = Weighting::Of(call.bind_info.get());
    if (weighting == nullptr) continue;
    if (call.distinct) throw duck::BinderException("%s can't take DISTINCT", call.aggregate->name);
    if (call.arg_orders.empty()) {
      if (!HasWholePartition(call)) continue;
      if (weighting->by_time()) call.arg_orders.push_back(Ascending(call.children[1]->Copy()));
      for (const duck::BoundOrderByNode& key : call.orders) call.arg_orders.push_back(key.Copy());
    }
    if (!order) order = OrderOfRows(binder, root, op.children[0]);
    call.arg_orders.push_back(Ascending(order->Copy()));
  }
}

}  // namespace

void OrderWeightedWindows(duck::Binder& binder, LogicalOperator& plan) {
  OrderWindows(binder, plan, plan);
}

void OrderWeightedAggregates(duck::Binder& binder, LogicalOperator& plan) {
  for (auto& child : plan.children) OrderWeightedAggregates(binder, *child);
  if (plan.type != Type::LOGICAL_AGGREGATE_AND_GROUP_BY) return;
  std::optional<TieKeys> ties;
  for (ExpressionPtr& expression : plan.expressions) {
    auto& call = expression->Cast<duck::BoundAggregateExpression>();
    const Weighting* weighting = Weighting::Of(call.bind_info.get());
    if (weighting == nullptr) continue;
    if (call.IsDistinct())
      throw duck::BinderException("%s can't take DISTINCT", call.function.name);
    if (!ties) ties = TieKeysOf(binder, plan.children[0]);
    if (!call.order_bys) call.order_bys = duck::make_uniq<duck::BoundOrderModifier>();
    auto& keys = call.order_bys->orders;
    const auto add = [&](duck::BoundOrderByNode key) {
      const auto is_same = [&](const auto& one) { return one.expression->Equals(*key.expression); };
      if (std::ranges::none_of(keys, is_same)) keys.push_back(std::move(key));
    };
    if (weighting->by_time()) add(Ascending(call.children[1]->Copy()));
    for (const duck::BoundOrderByNode& key : ties->keys) add(key.Copy());
    if (!ties->complete || keys.empty()) add(Ascending(call.children[0]->Copy()));
    if (!duck::ClientConfig::GetConfig(binder.context).force_external) GatherInsteadOfSorting(call);
  }
}

}  // namespace lacuna::query
