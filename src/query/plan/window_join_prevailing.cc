#include "query/plan/window_join_prevailing.h"

#include <algorithm>
#include <utility>

#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "query/plan/join_conditions.h"
#include "query/plan/shared_time_keys.h"
#include "query/prune/key_set.h"
#include "query/series/functions.h"
#include "query/types/bound_values.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::BoundFunctionExpression;
using duck::ExpressionType;
using duck::JoinCondition;
using duck::JoinType;
using duck::LogicalComparisonJoin;
using Plan = duck::unique_ptr<duck::LogicalOperator>;
using Type = duck::LogicalOperatorType;

bool IsMarker(const duck::Expression& expression) {
  return expression.GetExpressionClass() == duck::ExpressionClass::BOUND_FUNCTION &&
         expression.Cast<BoundFunctionExpression>().function.name == kPrevailingFunction;
}

bool HasMarker(const duck::Expression& expression) {
  bool any = IsMarker(expression);
  duck::ExpressionIterator::EnumerateChildren(
      expression, [&](const duck::Expression& child) { any = any || HasMarker(child); });
  return any;
}

bool HasMarker(duck::LogicalOperator& op) {
  bool any = false;
  duck::LogicalOperatorVisitor::EnumerateExpressions(
      op, [&](ExpressionPtr* expression) { any = any || HasMarker(**expression); });
  return any;
}

// That is how a subquery or a list of tables meets the conditions of its WHERE.
void MakeJoinOfProduct(duck::ClientContext& context, Plan& filter) {
  auto& sides = filter->children[0]->children;
  duck::vector<JoinCondition> conditions;
  duck::vector<ExpressionPtr> others;
  LogicalComparisonJoin::ExtractJoinConditions(context, JoinType::INNER, duck::JoinRefType::REGULAR,
                                               sides[0], sides[1], filter->expressions, conditions,
                                               others);
  filter = LogicalComparisonJoin::CreateJoin(context, JoinType::INNER, duck::JoinRefType::REGULAR,
                                             std::move(sides[0]), std::move(sides[1]),
                                             std::move(conditions), std::move(others));
}

// The binder puts a subquery's product with the outer rows under the projections of its table.
void MoveUnderProjection(Plan& filter) {
  Plan projection = std::move(filter->children[0]);
  for (ExpressionPtr& condition : filter->expressions) {
    duck::ExpressionIterator::VisitExpressionMutable<duck::BoundColumnRefExpression>(
        condition, [&](duck::BoundColumnRefExpression& column, ExpressionPtr& place) {
          place = projection->expressions[column.binding.column_index]->Copy();
          if (place->IsVolatile()) RefusePrevailing();
        });
  }
  filter->children[0] = std::move(projection->children[0]);
  projection->children[0] = std::move(filter);
  filter = std::move(projection);
}

void Hide(RowOrder& order, LogicalComparisonJoin& join) {
  if (!HasPrevailingStart(join) && duck::HasInverseJoinType(join.join_type)) Flip(join);
  const std::optional<Band> band = BandOf(join);
  // Of a product, one row would prevail before the conditions had made it a join.
  if (!band || join.children[1]->type == Type::LOGICAL_CROSS_PRODUCT ||
      (join.join_type != JoinType::INNER && join.join_type != JoinType::LEFT) ||
      std::ranges::count_if(join.conditions, IsWindowKey) + 2 != std::ssize(join.conditions) ||
      !TakeOutPrevailing(join.conditions[band->start].left) || HasMarker(join)) {
    RefusePrevailing();
  }
  JoinCondition start = std::move(join.conditions[band->start]);
  join.conditions.erase_at(band->start);
  join.type = Type::LOGICAL_ASOF_JOIN;
  const duck::Value is_open =
      duck::Value::BOOLEAN(start.comparison == ExpressionType::COMPARE_LESSTHAN);
  duck::vector<ExpressionPtr> hidden;
  hidden.push_back(std::move(start.left));
  hidden.push_back(Constant(is_open));
  hidden.push_back(order.ValueOf(join.children[1]));
  join.predicate = IsNotNull(Call(order.binder().context, kHiddenStartFunction, std::move(hidden)));
}

}  // namespace

bool IsWindowKey(const JoinCondition& condition) {
  return condition.comparison == ExpressionType::COMPARE_EQUAL &&
         condition.left->return_type == condition.right->return_type &&
         IsOrdered(condition.left->return_type);
}

std::optional<Band> BandOf(const LogicalComparisonJoin& join) {
  using enum ExpressionType;
  const auto is = [&](size_t place, ExpressionType open, ExpressionType closed) {
    const JoinCondition& condition = join.conditions[place];
    return (condition.comparison == open || condition.comparison == closed) &&
           condition.left->return_type == condition.right->return_type &&
           KeySet::Takes(condition.left->return_type);
  };
  for (size_t start = 0; start < join.conditions.size(); ++start) {
    if (!is(start, COMPARE_LESSTHAN, COMPARE_LESSTHANOREQUALTO)) continue;
    for (size_t end = 0; end < join.conditions.size(); ++end) {
      if (is(end, COMPARE_GREATERTHAN, COMPARE_GREATERTHANOREQUALTO) &&
          join.conditions[start].right->Equals(*join.conditions[end].right)) {
        return Band{start, end};
      }
    }
  }
  return std::nullopt;
}

void HidePrevailingJoins(RowOrder& order, Plan& plan) {
  if (plan->type == Type::LOGICAL_FILTER && HasMarker(*plan)) {
    const Type below = plan->children[0]->type;
    if (below == Type::LOGICAL_PROJECTION) MoveUnderProjection(plan);
    if (below == Type::LOGICAL_CROSS_PRODUCT) MakeJoinOfProduct(order.binder().context, plan);
  }
  // A join goes before those below it, whose rows it would otherwise order as an ASOF join's.
  if (HasMarker(*plan)) {
    if (plan->type != Type::LOGICAL_COMPARISON_JOIN) RefusePrevailing();
    ShareTimeKeysOfBands(order.binder().context, *plan);
    Hide(order, plan->Cast<LogicalComparisonJoin>());
  }
  for (Plan& child : plan->children) HidePrevailingJoins(order, child);
}

void RestorePrevailingJoins(duck::LogicalOperator& plan) {
  for (Plan& child : plan.children) RestorePrevailingJoins(*child);
  if (plan.type != Type::LOGICAL_ASOF_JOIN) return;
  auto& join = plan.Cast<LogicalComparisonJoin>();
  if (!join.predicate) return;
  JoinCondition start;
  duck::ExpressionIterator::VisitExpression<BoundFunctionExpression>(
      *join.predicate, [&](const BoundFunctionExpression& call) {
        if (call.function.name == kHiddenStartFunction) start.left = call.Copy();
      });
  if (!start.left) return;
  auto& marker = start.left->Cast<BoundFunctionExpression>();
  marker.function.name = kPrevailingFunction;
  const bool is_open =
      marker.children[1]->Cast<duck::BoundConstantExpression>().value.GetValue<bool>();
  start.comparison =
      is_open ? ExpressionType::COMPARE_LESSTHAN : ExpressionType::COMPARE_LESSTHANOREQUALTO;
  start.right = std::ranges::find_if_not(join.conditions, IsEquality)->right->Copy();
  join.conditions.push_back(std::move(start));
  join.predicate.reset();
  join.type = Type::LOGICAL_COMPARISON_JOIN;
}

bool HasPrevailingStart(const LogicalComparisonJoin& join) {
  return std::ranges::any_of(join.conditions, [](const auto& one) { return HasMarker(*one.left); });
}

ExpressionPtr OrderOfPrevailing(const duck::Expression& start) {
  return IsMarker(start) ? start.Cast<BoundFunctionExpression>().children[2]->Copy() : nullptr;
}

bool TakeOutPrevailing(ExpressionPtr& start) {
  if (start->GetExpressionClass() == duck::ExpressionClass::BOUND_CAST)
    return TakeOutPrevailing(start->Cast<duck::BoundCastExpression>().child);
  if (!IsMarker(*start)) return false;
  start = std::move(start->Cast<BoundFunctionExpression>().children[0]);
  return true;
}

}  // namespace lacuna::query
