#include "query/plan/window_order.h"

#include <algorithm>
#include <set>
#include <string_view>
#include <utility>
#include <vector>

#include "duckdb/optimizer/column_binding_replacer.hpp"
#include "duckdb/planner/expression/bound_window_expression.hpp"
#include "duckdb/planner/operator/list.hpp"
#include "query/plan/row_order.h"
#include "query/plan/sort_ties.h"

namespace lacuna::query {
namespace {

using duck::BoundWindowExpression;
using duck::idx_t;
using duck::LogicalOperator;
using Plan = duck::unique_ptr<LogicalOperator>;
using Type = duck::LogicalOperatorType;

constexpr const char* kShownAlias = "__lacuna_sorted";

const BoundWindowExpression& AsWindow(const ExpressionPtr& call) {
  return call->Cast<BoundWindowExpression>();
}

bool Sorts(const ExpressionPtr& call) {
  return !AsWindow(call).partitions.empty() || !AsWindow(call).orders.empty();
}

bool HasDrawnKey(const BoundWindowExpression& call) {
  return std::ranges::any_of(call.partitions, [](auto& key) { return key->IsVolatile(); }) ||
         std::ranges::any_of(call.orders, [](auto& key) { return key.expression->IsVolatile(); });
}

// Whether its values depend on the order of rows that have the same keys.
bool TellsTiesApart(const BoundWindowExpression& call) {
  using enum duck::ExpressionType;
  using Bound = duck::WindowBoundary;
  static const std::set<Bound> kOfRows = {Bound::CURRENT_ROW_ROWS, Bound::EXPR_PRECEDING_ROWS,
                                          Bound::EXPR_FOLLOWING_ROWS};
  static const std::set<duck::ExpressionType> kByPeers = {WINDOW_RANK, WINDOW_RANK_DENSE,
                                                          WINDOW_PERCENT_RANK, WINDOW_CUME_DIST};
  static const std::vector<std::string_view> kStarts = {
      "any_value", "arbitrary", "arg",  "array_agg",  "first", "group_concat", "last", "list",
      "max_by",    "min_by",    "mode", "string_agg", "ema",   "time_weighted"};
  if (kOfRows.contains(call.start) || kOfRows.contains(call.end)) return true;
  if (!call.aggregate) return !kByPeers.contains(call.GetExpressionType());
  return std::ranges::any_of(
      kStarts, [&](std::string_view start) { return call.aggregate->name.starts_with(start); });
}

// Whether the manual promises an order for the rows of `op`.
bool HasOrder(const LogicalOperator& op) {
  switch (op.type) {
    case Type::LOGICAL_GET:
    case Type::LOGICAL_EXPRESSION_GET:
    case Type::LOGICAL_CHUNK_GET:
    case Type::LOGICAL_DUMMY_SCAN:
    case Type::LOGICAL_CTE_REF:
    case Type::LOGICAL_ORDER_BY:
      return true;
    case Type::LOGICAL_FILTER:
    case Type::LOGICAL_PROJECTION:
    case Type::LOGICAL_WINDOW:
    case Type::LOGICAL_LIMIT:
    case Type::LOGICAL_SAMPLE:
    case Type::LOGICAL_UNNEST:
    case Type::LOGICAL_MATERIALIZED_CTE:
      return HasOrder(*op.children.back());
    case Type::LOGICAL_UNION:
      return op.Cast<duck::LogicalSetOperation>().setop_all &&
             std::ranges::all_of(op.children, [](const Plan& part) { return HasOrder(*part); });
    default:
      return false;
  }
}

// The engine sorts once for all of an operator's calls whose keys start alike, by the longest keys,
// and each call still has its own peers. So this call, whose value nothing reads, settles the ties.
ExpressionPtr TieBreaker(const BoundWindowExpression& like, const duck::Expression& order) {
  auto call = duck::make_uniq<BoundWindowExpression>(duck::ExpressionType::WINDOW_ROW_NUMBER,
                                                     duck::LogicalType::BIGINT, nullptr, nullptr);
  call->start = duck::WindowBoundary::UNBOUNDED_PRECEDING;
  call->end = duck::WindowBoundary::CURRENT_ROW_ROWS;
  for (const ExpressionPtr& key : like.partitions) call->partitions.push_back(key->Copy());
  for (const duck::BoundOrderByNode& key : like.orders) call->orders.push_back(key.Copy());
  call->orders.push_back(Ascending(order.Copy()));
  call->SetAlias(kTieAlias);
  return call;
}

bool PicksByOwnOrder(const ExpressionPtr& call) {
  using enum duck::ExpressionType;
  const duck::ExpressionType type = call->GetExpressionType();
  return (type == WINDOW_FIRST_VALUE || type == WINDOW_LAST_VALUE || type == WINDOW_NTH_VALUE) &&
         !AsWindow(call).arg_orders.empty();
}

bool NeedsTieBreaker(const ExpressionPtr& call) {
  return Sorts(call) && TellsTiesApart(AsWindow(call)) && !HasDrawnKey(AsWindow(call));
}

// Whether a sort by the keys of `leader`, with its ties settled, is right for `call`.
bool Serves(const BoundWindowExpression& leader, const ExpressionPtr& call) {
  const BoundWindowExpression& other = AsWindow(call);
  if (NeedsTieBreaker(call)) return leader.KeysAreCompatible(other);
  return Sorts(call) && leader.PartitionsAreEquivalent(other) &&
         leader.GetSharedOrders(other) == other.orders.size();
}

class Keeper {
 public:
  Keeper(duck::Binder& binder, Plan& root, bool restores)
      : binder_(binder), root_(root), restores_(restores) {}

  // `is_seen` says whether the query could tell in which order the rows of `place` come.
  void Visit(Plan& place, bool is_seen) {
    LogicalOperator& op = *place;
    switch (op.type) {
      case Type::LOGICAL_WINDOW:
        return Window(place, is_seen);
      case Type::LOGICAL_CTE_REF:
        if (is_seen) seen_ctes_.insert(op.Cast<duck::LogicalCTERef>().cte_index);
        return;
      case Type::LOGICAL_MATERIALIZED_CTE:
        Visit(op.children[1], is_seen);
        return Visit(op.children[0],
                     seen_ctes_.contains(op.Cast<duck::LogicalMaterializedCTE>().table_index));
      case Type::LOGICAL_LIMIT:
      case Type::LOGICAL_POSITIONAL_JOIN:
        is_seen = true;
        break;
      case Type::LOGICAL_EXPLAIN:
      case Type::LOGICAL_FILTER:
      case Type::LOGICAL_PROJECTION:
      case Type::LOGICAL_SAMPLE:
      case Type::LOGICAL_UNNEST:
      case Type::LOGICAL_UNION:
        break;
      default:
        is_seen = false;
    }
    for (Plan& child : op.children) Visit(child, is_seen);
  }

 private:
  void Window(Plan& place, bool is_seen) {
    auto& op = place->Cast<duck::LogicalWindow>();
    const bool sorts_back = restores_ && is_seen && std::ranges::any_of(op.expressions, Sorts) &&
                            HasOrder(*op.children[0]);
    const bool sees_input = !std::ranges::all_of(op.expressions, Sorts);
    const bool breaks_ties = std::ranges::any_of(op.expressions, NeedsTieBreaker);
    if (is_seen && !sorts_back) {
      for (ExpressionPtr& call : op.expressions) call->SetAlias(kShownAlias);
    }
    ExpressionPtr order;
    if (sorts_back || breaks_ties || std::ranges::any_of(op.expressions, PicksByOwnOrder))
      order = OrderOfRows(binder_, *root_, op.children[0]);
    Visit(op.children[0], sees_input);
    for (const ExpressionPtr& call : op.expressions) {
      if (PicksByOwnOrder(call))
        call->Cast<BoundWindowExpression>().arg_orders.push_back(Ascending(order->Copy()));
    }
    if (breaks_ties) Split(place, *order);
    if (!sorts_back) return;
    duck::vector<duck::BoundOrderByNode> keys;
    order->SetAlias(kTieAlias);
    keys.push_back(Ascending(std::move(order)));
    auto sort = duck::make_uniq<duck::LogicalOrder>(std::move(keys));
    sort->AddChild(std::move(place));
    place = std::move(sort);
  }

  // Gives each sort whose ties matter an operator of its own, above one for the other calls.
  void Split(Plan& place, const duck::Expression& order) {
    const idx_t old_index = place->Cast<duck::LogicalWindow>().window_index;
    duck::vector<ExpressionPtr> calls = std::move(place->expressions);
    duck::ColumnBindingReplacer replacer;
    const auto take = [&](const auto& is_wanted) {
      auto op = duck::make_uniq<duck::LogicalWindow>(binder_.GenerateTableIndex());
      for (idx_t i = 0; i < calls.size(); ++i) {
        if (!calls[i] || !is_wanted(calls[i])) continue;
        replacer.replacement_bindings.emplace_back(
            duck::ColumnBinding(old_index, i),
            duck::ColumnBinding(op->window_index, op->expressions.size()));
        op->expressions.push_back(std::move(calls[i]));
      }
      return op;
    };
    std::vector<Plan> stack;
    for (const ExpressionPtr& call : calls) {
      if (!call || !NeedsTieBreaker(call)) continue;
      const BoundWindowExpression& leader = AsWindow(call);
      stack.push_back(take([&](const ExpressionPtr& other) { return Serves(leader, other); }));
      stack.back()->expressions.push_back(TieBreaker(leader, order));
    }
    stack.insert(stack.begin(), take([](const ExpressionPtr&) { return true; }));
    Plan top = std::move(place->children[0]);
    for (Plan& op : stack) {
      if (op->expressions.empty()) continue;
      op->AddChild(std::move(top));
      top = std::move(op);
    }
    place = std::move(top);
    replacer.VisitOperator(*root_);
  }

  duck::Binder& binder_;
  Plan& root_;
  const bool restores_;
  std::set<idx_t> seen_ctes_;
};

}  // namespace

bool ShowsItsSort(const LogicalOperator& window) {
  return window.expressions[0]->GetAlias() == kShownAlias;
}

void KeepOrderInWindows(duck::Binder& binder, Plan& plan, bool restores) {
  Keeper(binder, plan, restores).Visit(plan, true);
}

}  // namespace lacuna::query
