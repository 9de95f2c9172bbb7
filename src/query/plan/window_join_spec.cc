// IndexWindowJoins of window_join.h.
#include <algorithm>
#include <set>
#include <string_view>
#include <utility>

#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/operator/logical_aggregate.hpp"
#include "query/order/extremes.h"
#include "query/plan/aggregate_order.h"
#include "query/plan/row_order.h"
#include "query/plan/window_join.h"
#include "query/plan/window_join_operator.h"
#include "query/series/states.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::BoundColumnRefExpression;
using duck::ColumnBinding;
using duck::idx_t;
using Bindings = duck::vector<ColumnBinding>;
using Expressions = duck::vector<ExpressionPtr>;
using Plan = duck::unique_ptr<duck::LogicalOperator>;
using Rows = WindowJoinSpec::Rows;
using Type = duck::LogicalOperatorType;

void ForEachColumn(ExpressionPtr& expression,
                   const std::function<void(BoundColumnRefExpression&, ExpressionPtr&)>& visit) {
  duck::ExpressionIterator::VisitExpressionMutable<BoundColumnRefExpression>(expression, visit);
}

idx_t PlaceOf(const Bindings& all, const duck::Expression& column) {
  return std::ranges::find(all, column.Cast<BoundColumnRefExpression>().binding) - all.begin();
}

ExpressionPtr Over(const Bindings& all, ExpressionPtr expression) {
  ForEachColumn(expression, [&](BoundColumnRefExpression& column, ExpressionPtr& place) {
    place = Reference(column.return_type, PlaceOf(all, column));
  });
  return expression;
}

ExpressionPtr OtherConditions(WindowJoin& join) {
  Expressions others;
  for (duck::JoinCondition& other : std::span(join.conditions).subspan(join.keys + 2))
    others.push_back(duck::JoinCondition::CreateExpression(std::move(other)));
  return others.empty() ? nullptr : AllOf(std::move(others));
}

// Gives a pair the columns that `used` has, and returns their names.
Bindings ChoosePairColumns(WindowJoin& join, const duck::column_binding_set_t& used,
                           WindowJoinSpec& spec) {
  Bindings pair;
  for (const size_t side : {0, 1}) {
    const Expressions columns = ColumnsOf(*join.children[side]);
    for (idx_t i = 0; i < columns.size(); ++i) {
      const ColumnBinding name = columns[i]->Cast<BoundColumnRefExpression>().binding;
      if (!used.contains(name)) continue;
      (side == 0 ? spec.left_columns : spec.right_columns).push_back(i);
      spec.pair_types.push_back(columns[i]->return_type);
      pair.push_back(name);
    }
  }
  return pair;
}

// `columns` ends with one for each of the aggregates.
Plan OperatorFor(WindowJoin& join, Rows rows, Expressions columns, Expressions aggregates,
                 Expressions places = {}) {
  WindowJoinSpec spec = {
      .type = join.join_type, .ends = join.ends, .cover = join.cover, .rows = rows};
  const Bindings left = join.children[0]->GetColumnBindings();
  const Bindings right = join.children[1]->GetColumnBindings();
  for (size_t i = 0; i < join.keys + 2; ++i) {
    spec.windows.push_back(Over(left, std::move(join.conditions[i].left)));
    if (i <= join.keys) spec.points.push_back(Over(right, std::move(join.conditions[i].right)));
  }
  spec.order = Over(right, std::move(join.order));

  const bool gives_pairs = rows != Rows::kLeftRows;
  ExpressionPtr condition = OtherConditions(join);
  duck::column_binding_set_t used;
  const auto note = [&](BoundColumnRefExpression& column, auto&) { used.insert(column.binding); };
  for (ExpressionPtr& call : aggregates) ForEachColumn(call, note);
  for (size_t i = 0; i < columns.size() && gives_pairs; ++i) ForEachColumn(columns[i], note);
  if (condition) ForEachColumn(condition, note);
  const Bindings pair = ChoosePairColumns(join, used, spec);
  for (ExpressionPtr& place : places) spec.places.push_back(Over(pair, std::move(place)));
  if (condition) spec.condition = Over(pair, std::move(condition));
  for (size_t i = 0; i < columns.size() - aggregates.size(); ++i)
    spec.outputs.push_back(PlaceOf(gives_pairs ? pair : left, *columns[i]));
  for (ExpressionPtr& call : aggregates) spec.aggregates.push_back(Over(pair, std::move(call)));

  Plan op = MakeWindowJoinOperator(std::move(spec), std::move(columns));
  op->SetEstimatedCardinality(
      (rows == Rows::kPairs ? join : *join.children[0]).estimated_cardinality);
  op->children = std::move(join.children);
  return op;
}

// Of its last child's rows.
bool OnlyProjects(const duck::LogicalOperator& op) {
  if (op.type == Type::LOGICAL_MATERIALIZED_CTE) return true;
  if (op.type == Type::LOGICAL_FILTER) return op.expressions.empty();
  return op.type == Type::LOGICAL_PROJECTION &&
         std::ranges::none_of(op.expressions, [](const auto& one) { return one->IsVolatile(); });
}

// Rewrites expressions over `op` as ones over the join that it projects. Null if there is none.
WindowJoin* LookThrough(duck::LogicalOperator& op, Expressions& expressions) {
  if (!OnlyProjects(op)) return dynamic_cast<WindowJoin*>(&op);
  for (size_t i = 0; i < expressions.size() && op.type == Type::LOGICAL_PROJECTION; ++i) {
    ForEachColumn(expressions[i], [&](BoundColumnRefExpression& column, ExpressionPtr& place) {
      place = op.expressions[column.binding.column_index]->Copy();
    });
  }
  return LookThrough(*op.children.back(), expressions);
}

// Each projection can double the size of an expression.
bool ProjectsWindowJoin(duck::LogicalOperator& op, int depth_max) {
  if (const auto* join = dynamic_cast<WindowJoin*>(&op)) return MakesPairs(join->join_type);
  return depth_max > 0 && OnlyProjects(op) &&
         ProjectsWindowJoin(*op.children.back(), depth_max - 1);
}

// Leaves out the rest of what LookThrough went through.
Plan UnderCtesOf(Plan chain, Plan join) {
  if (!OnlyProjects(*chain)) return join;
  join = UnderCtesOf(std::move(chain->children.back()), std::move(join));
  if (chain->type != Type::LOGICAL_MATERIALIZED_CTE) return join;
  chain->children.back() = std::move(join);
  return chain;
}

// Returns whether it then reads only the left side. The optimizer uses either side's key for both.
bool MoveToLeft(const WindowJoin& join, ExpressionPtr& group) {
  const Bindings left = join.children[0]->GetColumnBindings();
  bool moved = !group->IsVolatile();
  ForEachColumn(group, [&](BoundColumnRefExpression& column, ExpressionPtr& place) {
    if (PlaceOf(left, column) < left.size()) return;
    const auto keys = std::span(join.conditions).first(join.keys);
    const auto key =
        std::ranges::find_if(keys, [&](auto& one) { return one.right->Equals(column); });
    moved &= key != keys.end() && join.join_type == duck::JoinType::INNER &&
             !column.return_type.IsFloating();
    if (moved) place = key->left->Copy();
  });
  return moved;
}

// The fewest rows of the join for which `call` has the same value as for all its pairs.
Rows RowsNeededBy(const WindowJoin& join, duck::BoundAggregateExpression& call) {
  static const std::set<std::string_view> kChoosers = {"any_value", "arbitrary", "first",
                                                       "last",      "max",       "min"};
  if (call.filter || call.order_bys || call.IsVolatile()) return Rows::kPairs;
  if (kChoosers.contains(call.function.name) && call.children.size() == 1 &&
      call.return_type == call.children[0]->return_type && MoveToLeft(join, call.children[0])) {
    return Rows::kLeftRows;
  }
  if (!IsExtreme(call) || call.children.size() != 2 || join.conditions.size() > join.keys + 2)
    return Rows::kPairs;
  // A key that breaks ties starts with the call's own, and may be null where that is.
  const duck::Expression& time = *join.conditions[join.keys].right;
  const duck::Expression* key = call.children[1].get();
  if (key->GetExpressionClass() == duck::ExpressionClass::BOUND_CASE) {
    const auto& guard = key->Cast<duck::BoundCaseExpression>();
    if (guard.case_checks[0].when_expr->Equals(*IsNotNull(time.Copy())))
      key = guard.case_checks[0].then_expr.get();
  }
  if (key->GetExpressionClass() == duck::ExpressionClass::BOUND_FUNCTION &&
      key->Cast<duck::BoundFunctionExpression>().function.name == "create_sort_key") {
    key = key->Cast<duck::BoundFunctionExpression>().children[0].get();
  }
  if (!key->Equals(time)) return Rows::kPairs;
  if (call.function.name.ends_with("_null")) return Rows::kEnds;
  const bool is_column =
      call.children[0]->GetExpressionClass() == duck::ExpressionClass::BOUND_COLUMN_REF;
  return is_column ? Rows::kPresentEnds : Rows::kPairs;
}

// For a first or last without ORDER BY, what orders the pairs of any one left row. Otherwise null.
ExpressionPtr PlaceInWindow(duck::ClientContext& context, const WindowJoin& join,
                            const duck::BoundAggregateExpression& call) {
  if (!GoesOnlyByOrderOfRows(call) || !call.function.name.ends_with("_null") || !call.order_bys ||
      call.IsVolatile() || join.conditions.size() > join.keys + 2) {
    return nullptr;
  }
  const Bindings left = join.children[0]->GetColumnBindings();
  const auto reads = [&](const ExpressionPtr& value, bool left_side) {
    bool any = false;
    duck::ExpressionIterator::VisitExpression<BoundColumnRefExpression>(
        *value,
        [&](const auto& column) { any |= (PlaceOf(left, column) < left.size()) == left_side; });
    return any;
  };
  const ExpressionPtr whole = KeyWithTies(context, call);
  if (whole->GetExpressionClass() != duck::ExpressionClass::BOUND_FUNCTION) return nullptr;
  Expressions& all = whole->Cast<duck::BoundFunctionExpression>().children;
  Expressions parts;  // Each key is followed by its direction.
  for (auto part = all.begin(); part != all.end(); part += 2) {
    if (!reads(*part, /*left_side=*/true)) {
      std::move(part, part + 2, std::back_inserter(parts));
    } else if (reads(*part, /*left_side=*/false)) {
      return nullptr;
    }
  }
  ExpressionPtr key = Call(context, "create_sort_key", std::move(parts));
  if (!call.filter || !reads(call.filter, /*left_side=*/false)) return key;
  if (reads(call.filter, /*left_side=*/true)) return nullptr;
  // The filter may fail for a row that is in no window.
  auto passes = duck::make_uniq<duck::BoundOperatorExpression>(duck::ExpressionType::OPERATOR_TRY,
                                                               duck::LogicalType::BOOLEAN);
  passes->children.push_back(call.filter->Copy());
  return duck::make_uniq<duck::BoundCaseExpression>(std::move(passes), std::move(key),
                                                    Constant(duck::Value(duck::LogicalType::BLOB)));
}

Expressions ColumnsUsedBy(duck::LogicalOperator& op, idx_t other_than_table) {
  Expressions columns;
  duck::column_binding_set_t seen;
  duck::LogicalOperatorVisitor::EnumerateExpressions(op, [&](ExpressionPtr* expression) {
    ForEachColumn(*expression, [&](BoundColumnRefExpression& column, auto&) {
      if (column.binding.table_index != other_than_table && seen.insert(column.binding).second)
        columns.push_back(column.Copy());
    });
  });
  return columns;
}

// If all of a left row's pairs are in one group, the join gives their states and not the pairs.
void TakeOverAggregates(duck::Binder& binder, duck::LogicalAggregate& op) {
  if (!ProjectsWindowJoin(*op.children[0], /*depth_max=*/5)) return;
  Expressions groups;
  Expressions calls;
  for (const ExpressionPtr& group : op.groups) groups.push_back(group->Copy());
  for (const ExpressionPtr& call : op.expressions) calls.push_back(call->Copy());
  LookThrough(*op.children[0], groups);
  WindowJoin& join = *LookThrough(*op.children[0], calls);
  Rows rows = Rows::kLeftRows;
  Expressions taken;
  Expressions states;
  const idx_t table = binder.GenerateTableIndex();
  Expressions orders;
  for (ExpressionPtr& place : calls) {
    ExpressionPtr own_order =
        PlaceInWindow(binder.context, join, place->Cast<duck::BoundAggregateExpression>());
    const bool by_place = own_order != nullptr;
    const auto is_same = [&](const ExpressionPtr& order) { return order->Equals(*own_order); };
    if (by_place && std::ranges::none_of(orders, is_same)) orders.push_back(std::move(own_order));
    SettleTiesByKeys(binder.context, place, /*places_max=*/1);
    auto& call = place->Cast<duck::BoundAggregateExpression>();
    const Rows needed = by_place ? Rows::kEnds : RowsNeededBy(join, call);
    if (needed != Rows::kPairs || !HasPlainStates(call)) {
      rows = std::max(rows, needed);
      continue;
    }
    states.push_back(duck::make_uniq<BoundColumnRefExpression>(
        duck::LogicalType::BLOB, ColumnBinding(table, states.size())));
    taken.push_back(std::exchange(place, MergeOfStates(call, states.back()->Copy())));
  }
  const auto is_left = [&](ExpressionPtr& group) { return MoveToLeft(join, group); };
  if (rows == Rows::kPairs || !std::ranges::all_of(groups, is_left)) return;

  op.groups = std::move(groups);
  op.expressions = std::move(calls);
  op.estimated_cardinality =
      std::min(op.estimated_cardinality, join.children[0]->estimated_cardinality);
  Expressions columns = ColumnsUsedBy(op, table);
  std::ranges::move(states, std::back_inserter(columns));
  // The engine has no rows without columns.
  if (columns.empty()) columns.push_back(std::move(ColumnsOf(*join.children[0])[0]));
  op.children[0] =
      UnderCtesOf(std::move(op.children[0]),
                  OperatorFor(join, rows, std::move(columns), std::move(taken), std::move(orders)));
}

}  // namespace

void IndexWindowJoins(duck::Binder& binder, Plan& plan) {
  if (plan->type == Type::LOGICAL_AGGREGATE_AND_GROUP_BY) {
    TakeOverAggregates(binder, plan->Cast<duck::LogicalAggregate>());
  } else if (auto* join = dynamic_cast<WindowJoin*>(plan.get())) {
    plan = OperatorFor(*join, MakesPairs(join->join_type) ? Rows::kPairs : Rows::kLeftRows,
                       ColumnsOf(*join), {});
  }
  for (Plan& child : plan->children) IndexWindowJoins(binder, child);
}

}  // namespace lacuna::query
