#include "query/plan/asof_tolerance.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <string_view>
#include <utility>

#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/operator/logical_filter.hpp"
#include "query/plan/asof_limit.h"
#include "query/plan/column_origins.h"
#include "query/plan/join_conditions.h"
#include "query/plan/projections.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::Expression;
using duck::ExpressionClass;
using duck::ExpressionType;
using duck::JoinType;
using duck::LogicalOperator;
using Plan = duck::unique_ptr<LogicalOperator>;

// How a value changes as the right row's time comes nearer to the left row's.
enum class Trend : uint8_t { kSteady, kRises, kFalls, kUnknown };

Trend Opposite(Trend trend) {
  if (trend == Trend::kRises) return Trend::kFalls;
  return trend == Trend::kFalls ? Trend::kRises : trend;
}

Trend Sum(Trend first, Trend second) {
  if (first == Trend::kSteady || first == second) return second;
  return second == Trend::kSteady ? first : Trend::kUnknown;
}

bool IsGreater(ExpressionType comparison) {
  return comparison == ExpressionType::COMPARE_GREATERTHAN ||
         comparison == ExpressionType::COMPARE_GREATERTHANOREQUALTO;
}

bool IsLess(ExpressionType comparison) {
  return comparison == ExpressionType::COMPARE_LESSTHAN ||
         comparison == ExpressionType::COMPARE_LESSTHANOREQUALTO;
}

// Without the casts and changes of unit, which keep its order.
const Expression& Bare(const Expression& expression) {
  if (expression.GetExpressionClass() == ExpressionClass::BOUND_CAST) {
    const Expression& child = *expression.Cast<duck::BoundCastExpression>().child;
    const auto kind = expression.return_type.id();
    const bool wraps = kind == duck::LogicalTypeId::TIME || kind == duck::LogicalTypeId::TIME_NS;
    const bool ordered = expression.return_type.IsNumeric() ||
                         duck::TypeIsIntegral(expression.return_type.InternalType()) ||
                         kind == duck::LogicalTypeId::INTERVAL;
    if (ordered && !wraps && child.return_type.id() != duck::LogicalTypeId::VARCHAR) {
      return Bare(child);
    }
  } else if (expression.GetExpressionClass() == ExpressionClass::BOUND_FUNCTION) {
    const auto& call = expression.Cast<duck::BoundFunctionExpression>();
    const std::string& name = call.function.name;
    if (call.children.size() == 1 && (name.starts_with("epoch") || name == "normalized_interval")) {
      return Bare(*call.children[0]);
    }
    if (name == "date_part" && call.children[0]->ToString() == "'epoch'") {
      return Bare(*call.children[1]);
    }
  }
  return expression;  // NOLINT(bugprone-return-const-ref-from-parameter): it is part of a plan.
}

// For `a - b` and date_diff(unit, b, a): a and b. Otherwise nulls.
std::pair<const Expression*, const Expression*> AsDifference(const Expression& expression) {
  static const std::set<std::string_view> kCounters = {"date_diff", "datediff", "date_sub",
                                                       "datesub"};
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) return {};
  const auto& call = expression.Cast<duck::BoundFunctionExpression>();
  const auto& arguments = call.children;
  if (call.function.name == "-" && arguments.size() == 2) {
    return {arguments[0].get(), arguments[1].get()};
  }
  if (kCounters.contains(call.function.name) && arguments[0]->IsFoldable()) {
    return {arguments[2].get(), arguments[1].get()};
  }
  return {};
}

class Trends {
 public:
  Trends(duck::ClientContext& context, duck::LogicalComparisonJoin& join,
         const duck::JoinCondition& time)
      : context_(context), time_(time) {
    duck::LogicalJoin::GetTableReferences(*join.children[1], right_tables_);
  }

  // False is below true, so a tolerance is a condition that rises.
  Trend Of(const Expression& whole) const {
    if (whole.IsVolatile()) return Trend::kUnknown;
    const Expression& value = Bare(whole);
    if (!ReadsRightSide(value)) return Trend::kSteady;
    if (value.Equals(Bare(*time_.right))) {
      return IsGreater(time_.comparison) ? Trend::kRises : Trend::kFalls;
    }
    if (const auto [first, second] = AsDifference(value); first != nullptr) {
      return Sum(Of(*first), Opposite(Of(*second)));
    }
    switch (value.GetExpressionClass()) {
      case ExpressionClass::BOUND_FUNCTION:
        return OfCall(value.Cast<duck::BoundFunctionExpression>());
      case ExpressionClass::BOUND_COMPARISON:
        return OfComparison(value.Cast<duck::BoundComparisonExpression>());
      case ExpressionClass::BOUND_CONJUNCTION:
        return OfSum(value.Cast<duck::BoundConjunctionExpression>().children);
      default:
        return Trend::kUnknown;
    }
  }

 private:
  bool ReadsRightSide(const Expression& value) const {
    std::unordered_set<duck::idx_t> tables;
    duck::LogicalJoin::GetExpressionBindings(*value.Copy(), tables);
    return std::ranges::any_of(tables,
                               [&](duck::idx_t one) { return right_tables_.contains(one); });
  }

  Trend OfSum(const duck::vector<ExpressionPtr>& parts) const {
    Trend trend = Trend::kSteady;
    for (const auto& part : parts) trend = Sum(trend, Of(*part));
    return trend;
  }

  Trend OfComparison(const duck::BoundComparisonExpression& comparison) const {
    const Trend gap = Sum(Of(*comparison.left), Opposite(Of(*comparison.right)));
    if (IsGreater(comparison.GetExpressionType())) return gap;
    return IsLess(comparison.GetExpressionType()) ? Opposite(gap) : Trend::kUnknown;
  }

  Trend OfCall(const duck::BoundFunctionExpression& call) const {
    const std::string& name = call.function.name;
    if (name == "+") return OfSum(call.children);
    if (name == "abs" && IsGapOfTimes(Bare(*call.children[0]))) return Trend::kFalls;
    if (name != "*" && name != "/" && name != "//") return Trend::kUnknown;
    const auto factor = ConstantValue(context_, *call.children[1]);
    const bool positive = factor && factor->type().IsNumeric() && !factor->IsNull() && *factor > 0;
    return positive ? Of(*call.children[0]) : Trend::kUnknown;
  }

  bool IsGapOfTimes(const Expression& value) const {
    const auto [first, second] = AsDifference(value);
    const auto are_times = [&](const Expression* left, const Expression* right) {
      return Bare(*left).Equals(Bare(*time_.left)) && Bare(*right).Equals(Bare(*time_.right));
    };
    return first != nullptr && (are_times(first, second) || are_times(second, first));
  }

  duck::ClientContext& context_;
  const duck::JoinCondition& time_;
  std::unordered_set<duck::idx_t> right_tables_;
};

bool IsComputedFrom(const Expression& whole, const Expression& part) {
  bool found = whole.Equals(part);
  duck::ExpressionIterator::EnumerateChildren(
      whole, [&](const Expression& child) { found = found || IsComputedFrom(child, part); });
  return found;
}

// That one of its outer casts which makes a day of a time, or a whole number of a fraction. Or
// null.
const Expression* CutIn(const Expression& value) {
  if (value.GetExpressionClass() != ExpressionClass::BOUND_CAST) return nullptr;
  const Expression& child = *value.Cast<duck::BoundCastExpression>().child;
  const duck::LogicalType& from = child.return_type;
  if (from.id() == duck::LogicalTypeId::VARCHAR) return nullptr;
  const bool cuts = value.return_type.id() == duck::LogicalTypeId::DATE ||
                    (value.return_type.IsIntegral() && from.IsNumeric() && !from.IsIntegral());
  return cuts ? &value : CutIn(child);
}

bool StartFollowsEnd(const Expression& start, const Expression& end) {
  const Expression* cut = CutIn(end);
  const Expression& time = cut != nullptr ? *cut : Bare(end);
  return !start.Equals(time) && IsComputedFrom(start, time);
}

// Whether the two say `q.ts BETWEEN f(t.ts) AND t.ts`, wherever in `left` that f is computed.
bool SpanLooksBack(LogicalOperator& root, LogicalOperator& left, const duck::JoinCondition& start,
                   const duck::JoinCondition& end) {
  return IsLess(start.comparison) && IsGreater(end.comparison) &&
         Bare(*start.right).Equals(Bare(*end.right)) &&
         HoldsWhereComputed(root, left, *start.left, *end.left, StartFollowsEnd);
}

// The first inequality chooses the row, unless it is the start of a span that looks back.
const duck::JoinCondition* TimeCondition(LogicalOperator& root, duck::LogicalComparisonJoin& join) {
  const duck::JoinCondition* first = nullptr;
  for (const duck::JoinCondition& condition : join.conditions) {
    if (IsEquality(condition)) continue;
    if (first == nullptr) first = &condition;
    if (SpanLooksBack(root, *join.children[0], *first, condition)) return &condition;
  }
  return first;
}

// Leaves the join its keys and its time, which comes last, and returns its other conditions.
duck::vector<ExpressionPtr> TakeOtherConditions(LogicalOperator& root,
                                                duck::LogicalComparisonJoin& join) {
  duck::vector<ExpressionPtr> others;
  duck::vector<duck::JoinCondition> kept;
  duck::JoinCondition time;
  const duck::JoinCondition* chosen = TimeCondition(root, join);
  for (duck::JoinCondition& condition : join.conditions) {
    if (&condition == chosen) {
      time = std::move(condition);
    } else if (IsEquality(condition)) {
      kept.push_back(std::move(condition));
    } else {
      others.push_back(duck::JoinCondition::CreateExpression(std::move(condition)));
    }
  }
  kept.push_back(std::move(time));
  join.conditions = std::move(kept);
  if (join.predicate) others.push_back(std::move(join.predicate));
  return others;
}

void Filter(Plan& place, ExpressionPtr condition) {
  auto filter = duck::make_uniq<duck::LogicalFilter>(std::move(condition));
  filter->AddChild(std::move(place));
  place = std::move(filter);
}

ExpressionPtr Either(ExpressionPtr condition, ExpressionPtr then, duck::Value otherwise) {
  return duck::make_uniq<duck::BoundCaseExpression>(std::move(condition), std::move(then),
                                                    Constant(std::move(otherwise)));
}

// Turns the right side's columns to nulls where `matched` is not true.
void BlankRightSide(duck::Binder& binder, Plan& root, Plan& place, const Expression& matched) {
  const size_t left_columns = place->children[0]->GetColumnBindings().size();
  ProjectAllColumns(binder, root, place);
  for (ExpressionPtr& column : place->expressions | std::views::drop(left_columns)) {
    const duck::Value null(column->return_type);
    column = Either(matched.Copy(), std::move(column), null);
  }
}

void Rewrite(duck::Binder& binder, Plan& root, Plan& place) {
  for (Plan& child : place->children) Rewrite(binder, root, child);
  if (place->type != duck::LogicalOperatorType::LOGICAL_ASOF_JOIN) return;
  auto& join = place->Cast<duck::LogicalComparisonJoin>();
  duck::vector<ExpressionPtr> conditions = TakeOtherConditions(*root, join);
  if (conditions.empty()) return;
  const duck::JoinCondition& time = join.conditions.back();
  const Trends trends(binder.context, join, time);
  for (const ExpressionPtr& condition : conditions) {
    const Trend trend = trends.Of(*condition);
    if (trend == Trend::kSteady || trend == Trend::kRises) continue;
    throw duck::BinderException(
        "besides equalities and one inequality, an ASOF join takes only a limit on how far apart "
        "the two times are, which %s is not. Put it in WHERE to test the nearest row, or use "
        "LATERAL (... ORDER BY time DESC LIMIT 1) to find the nearest row that passes",
        condition->ToString());
  }
  HideAsofLimit(binder.context, join, conditions);
  conditions.push_back(IsNotNull(time.right->Copy()));
  ExpressionPtr matched = AllOf(std::move(conditions));
  switch (join.join_type) {
    case JoinType::INNER:
    case JoinType::SEMI:
      join.join_type = JoinType::INNER;
      Filter(place, std::move(matched));
      break;
    case JoinType::ANTI:
      join.join_type = JoinType::LEFT;
      Filter(place, Either(std::move(matched), Constant(duck::Value::BOOLEAN(false)),
                           duck::Value::BOOLEAN(true)));
      break;
    case JoinType::LEFT:
      BlankRightSide(binder, root, place, *matched);
      break;
    default:
      throw duck::BinderException(
          "an ASOF RIGHT or FULL join takes only equalities and one inequality; use a LEFT join");
  }
}

}  // namespace

void ApplyTolerancesAfterAsofJoins(duck::Binder& binder, Plan& plan) {
  Rewrite(binder, plan, plan);
}

}  // namespace lacuna::query
