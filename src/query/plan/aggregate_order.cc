#include "query/plan/aggregate_order.h"

#include <algorithm>
#include <map>
#include <set>
#include <string_view>
#include <utility>

#include "duckdb/optimizer/rule/ordered_aggregate_optimizer.hpp"
#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/expression_binder.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/operator/list.hpp"
#include "query/order/extremes.h"
#include "query/order/modes.h"
#include "query/plan/distinct_items.h"
#include "query/plan/order_rules.h"
#include "query/series/functions.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::BoundAggregateExpression;
using duck::BoundColumnRefExpression;
using duck::ExpressionClass;
using duck::LogicalOperator;
using Names = std::set<std::string_view>;
using Type = duck::LogicalOperatorType;

constexpr const char* kUnaskedAlias = "__lacuna_plain";

bool PicksOneRow(const BoundAggregateExpression& call) {
  static const Names kNames = {"any_value", "arbitrary", "first", "last"};
  return kNames.contains(call.function.name);
}

bool HeedsWholeOrder(const BoundAggregateExpression& call) {
  static const Names kNames = {"array_agg", "group_concat", "list",
                               "listagg",   "mode",         "string_agg"};
  return kNames.contains(call.function.name);
}

// Whether rows that tie in its own ORDER BY may differ in its arguments.
bool TellsTiesApart(const BoundAggregateExpression& call) {
  return call.function.order_dependent == duck::AggregateOrderDependent::ORDER_DEPENDENT &&
         !std::ranges::all_of(call.children, [&](const ExpressionPtr& argument) {
           return argument->IsFoldable() || HasKey(call.order_bys->orders, *argument);
         });
}

void AddToOrder(BoundAggregateExpression& call, const OrderKeys& ties) {
  if (ties.empty()) return;
  if (!call.order_bys) call.order_bys = duck::make_uniq<duck::BoundOrderModifier>();
  AddTieKeys(call.order_bys->orders, ties);
}

class Orderer {
 public:
  Orderer(RowOrder& order, duck::LogicalAggregate& op) : order_(order), op_(op) {}

  void Order(ExpressionPtr& place) {
    auto& call = place->Cast<BoundAggregateExpression>();
    if (Weighting::Of(call.bind_info.get()) != nullptr) return;  // See series_order.h.
    if (call.IsDistinct() && !HeedsDistinct(call.function))
      call.aggr_type = duck::AggregateType::NON_DISTINCT;
    recursive_ = call.order_bys || IsExtreme(call)
                     ? RecursiveRows::kByValues
                     : UnaskedOrderOf(*order_.root(), *op_.children[0]);
    if (call.IsDistinct()) {
      if (call.order_bys && TellsTiesApart(call)) AddToOrder(call, KeysOfItems(call.children));
      if (!call.order_bys && (PicksOneRow(call) || HeedsWholeOrder(call))) OrderByValue(call);
    } else if (IsExtreme(call)) {
      if (!call.children[1]->IsVolatile()) AddToOrder(call, Ties());
    } else if (call.order_bys ? TellsTiesApart(call) : TakesOrderOfInput(call)) {
      PicksOneRow(call) ? MakeExtreme(place) : AddToOrder(call, Ties());
    }
  }

 private:
  const OrderKeys& Ties() {
    if (!ties_.contains(recursive_))
      ties_.emplace(recursive_,
                    order_.KeysOf(op_.children[0], DistinctRows::kByValues, recursive_));
    return ties_.at(recursive_);
  }

  bool TakesOrderOfInput(const BoundAggregateExpression& call) {
    if ((!PicksOneRow(call) && !HeedsWholeOrder(call)) || call.children[0]->IsFoldable())
      return false;
    if (call.function.name == "any_value" && !ComesInOrder(*order_.root(), *op_.children[0]))
      return false;
    return !Ties().empty();
  }

  // first(x ORDER BY k) becomes arg_min_null(x, k ORDER BY ties), and `last` the opposite.
  void MakeExtreme(ExpressionPtr& place) {
    auto& call = place->Cast<BoundAggregateExpression>();
    OrderKeys ties = CopyOf(Ties());
    const bool is_unasked = !call.order_bys;
    if (!call.order_bys) call.order_bys = duck::make_uniq<duck::BoundOrderModifier>();
    // With one key and one tie, an extreme's state has a fixed size.
    while (call.order_bys->Simplify(op_.groups, op_.grouping_sets) && ties.size() > 1) {
      call.order_bys->orders.push_back(std::move(ties.front()));
      ties.erase(ties.begin());
    }
    if (call.order_bys->orders.empty())
      call.order_bys->orders.push_back(Ascending(Constant(duck::Value::TINYINT(0))));
    if (call.function.name == "last") Reverse(ties);
    duck::vector<ExpressionPtr> no_groups;
    bool changed = false;
    place = duck::OrderedAggregateOptimizer::Apply(order_.binder().context, call, no_groups,
                                                   nullptr, changed);
    AddToOrder(place->Cast<BoundAggregateExpression>(), ties);
    if (is_unasked) place->SetAlias(kUnaskedAlias);
  }

  // The items of a call with DISTINCT go by value, as rows do after SELECT DISTINCT.
  void OrderByValue(BoundAggregateExpression& call) {
    if (call.IsVolatile()) return;
    ExpressionPtr value = call.children[0]->Copy();
    duck::ExpressionBinder::PushCollation(order_.binder().context, value,
                                          call.children[0]->return_type);
    call.order_bys = duck::make_uniq<duck::BoundOrderModifier>();
    call.order_bys->orders.push_back(Ascending(std::move(value)));
  }

  RowOrder& order_;
  duck::LogicalAggregate& op_;
  RecursiveRows recursive_ = RecursiveRows::kByValues;  // for the call in hand
  std::map<RecursiveRows, OrderKeys> ties_;
};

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

}  // namespace

void OrderAggregates(RowOrder& order, duck::LogicalAggregate& op) {
  Orderer orderer(order, op);
  for (ExpressionPtr& call : op.expressions) orderer.Order(call);
}

bool GoesOnlyByOrderOfRows(const BoundAggregateExpression& call) {
  return call.GetAlias() == kUnaskedAlias;
}

void ShowKeysOfExtremes(LogicalOperator& plan) {
  for (const auto& child : plan.children) ShowKeysOfExtremes(*child);
  if (plan.type == Type::LOGICAL_AGGREGATE_AND_GROUP_BY &&
      std::ranges::any_of(plan.expressions, [](const ExpressionPtr& call) {
        return IsExtreme(call->Cast<BoundAggregateExpression>());
      })) {
    TakeBackSortKeys(plan.Cast<duck::LogicalAggregate>());
  }
}

void CompareTiesInExtremes(duck::ClientContext& context, LogicalOperator& plan) {
  for (const auto& child : plan.children) CompareTiesInExtremes(context, *child);
  if (plan.type != Type::LOGICAL_AGGREGATE_AND_GROUP_BY) return;
  for (ExpressionPtr& call : plan.expressions) {
    SettleTiesByKeys(context, call);
    CountModeWithoutSort(context, call->Cast<BoundAggregateExpression>());
  }
}

}  // namespace lacuna::query
