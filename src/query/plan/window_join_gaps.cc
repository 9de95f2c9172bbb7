#include "query/plan/window_join_gaps.h"

#include <optional>
#include <utility>

#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/operator/list.hpp"
#include "query/types/expressions.h"
#include "query/types/file_types.h"
#include "query/types/time/digits.h"

namespace lacuna::query {
namespace {

using duck::ExpressionType;
using duck::JoinSide;
using duck::LogicalType;
using Expressions = duck::vector<ExpressionPtr>;
using Type = duck::LogicalOperatorType;

// Null unless it is a call of that function with so many arguments.
const Expressions* ArgumentsOf(const duck::Expression& value, std::string_view name, size_t count) {
  if (value.GetExpressionClass() != duck::ExpressionClass::BOUND_FUNCTION) return nullptr;
  const auto& call = value.Cast<duck::BoundFunctionExpression>();
  return call.function.name == name && call.children.size() == count ? &call.children : nullptr;
}

// abs() takes the difference of times in microseconds as a DURATION, which has the same length.
const duck::Expression* WithoutCastToDuration(const duck::Expression& gap) {
  const bool is_cast = gap.GetExpressionClass() == duck::ExpressionClass::BOUND_CAST &&
                       gap.return_type == DurationType();
  return is_cast ? gap.Cast<duck::BoundCastExpression>().child.get() : &gap;
}

// A bound that far from a time could lie outside the years that nanoseconds hold.
bool IsLong(format::Int128 nanos) {
  constexpr int64_t kCenturyNanos = kDayNanos * 36'525;
  return nanos > kCenturyNanos || nanos < -kCenturyNanos;
}

// In the units of `time`. In a difference, a day has 24 hours.
std::optional<int64_t> LengthOf(duck::ClientContext& context, const LogicalType& time,
                                const duck::Expression& limit) {
  const auto value = ConstantValue(context, limit);
  const bool in_micros = time == LogicalType::TIMESTAMP || time == LogicalType::TIMESTAMP_TZ;
  if (!value || value->IsNull() ||
      !(in_micros || time == LocalNanosType() || time == ZonedNanosType()))
    return std::nullopt;
  if (value->type() == DurationType()) {
    const auto nanos = value->GetValueUnsafe<int64_t>();
    const int64_t unit = in_micros ? kNanosPerMicro : 1;
    return IsLong(nanos) || nanos % unit != 0 ? std::nullopt : std::optional(nanos / unit);
  }
  if (!in_micros || value->type() != LogicalType::INTERVAL) {
    return std::nullopt;
  }
  const auto span = value->GetValue<duck::interval_t>();
  const format::Int128 micros =
      (format::Int128{span.days} * duck::Interval::MICROS_PER_DAY) + span.micros;
  if (span.months != 0 || IsLong(micros * kNanosPerMicro)) return std::nullopt;
  return static_cast<int64_t>(micros);
}

class Rewriter {
 public:
  Rewriter(duck::ClientContext& context, duck::LogicalOperator& join) : context_(context) {
    duck::LogicalJoin::GetTableReferences(*join.children[0], left_);
    duck::LogicalJoin::GetTableReferences(*join.children[1], right_);
  }

  // Returns whether it has changed any.
  bool Rewrite(Expressions& conditions) const {
    bool changed = false;
    for (ExpressionPtr& condition : std::exchange(conditions, {})) {
      if (AddBounds(*condition, conditions)) {
        changed = true;
      } else {
        conditions.push_back(std::move(condition));
      }
    }
    return changed;
  }

 private:
  bool AddBounds(const duck::Expression& condition, Expressions& bounds) const {
    using enum ExpressionType;
    ExpressionType by = condition.GetExpressionType();
    const auto is_less = [](ExpressionType one) {
      return one == COMPARE_LESSTHAN || one == COMPARE_LESSTHANOREQUALTO;
    };
    if ((!is_less(by) && by != COMPARE_GREATERTHAN && by != COMPARE_GREATERTHANOREQUALTO) ||
        condition.IsVolatile()) {
      return false;
    }
    const duck::Expression* gap = condition.Cast<duck::BoundComparisonExpression>().left.get();
    const duck::Expression* limit = condition.Cast<duck::BoundComparisonExpression>().right.get();
    if (gap->IsFoldable()) {
      std::swap(gap, limit);
      by = duck::FlipComparisonExpression(by);
    }
    if (const Expressions* inner = ArgumentsOf(*gap, "normalized_interval", 1))
      gap = inner->front().get();
    if (const Expressions* inner = ArgumentsOf(*limit, "normalized_interval", 1))
      limit = inner->front().get();
    const Expressions* absolute = is_less(by) ? ArgumentsOf(*gap, "abs", 1) : nullptr;
    const Expressions* times = ArgumentsOf(
        *WithoutCastToDuration(absolute != nullptr ? *absolute->front() : *gap), "-", 2);
    if (times == nullptr) return false;
    duck::Expression* point = times->front().get();
    duck::Expression* origin = times->back().get();
    auto length = LengthOf(context_, point->return_type, *limit);
    if (!length || point->return_type != origin->return_type) return false;
    if (SideOf(*point) == JoinSide::LEFT) {
      std::swap(point, origin);
      by = duck::FlipComparisonExpression(by);
      length = -*length;
    }
    if (SideOf(*point) != JoinSide::RIGHT || SideOf(*origin) != JoinSide::LEFT) return false;
    bounds.push_back(Bound(*point, by, *origin, *length));
    if (absolute != nullptr)
      bounds.push_back(Bound(*point, duck::FlipComparisonExpression(by), *origin, -*length));
    return true;
  }

  JoinSide SideOf(duck::Expression& value) const {
    return JoinSide::GetJoinSide(value, left_, right_);
  }

  ExpressionPtr Bound(const duck::Expression& point, ExpressionType by,
                      const duck::Expression& origin, int64_t length) const {
    ExpressionPtr span =
        Call(context_, IsNanos(origin.return_type) ? "to_nanoseconds" : "to_microseconds",
             Constant(duck::Value::BIGINT(length)));
    return duck::make_uniq<duck::BoundComparisonExpression>(
        by, point.Copy(), Call(context_, "+", origin.Copy(), std::move(span)));
  }

  duck::ClientContext& context_;
  std::unordered_set<duck::idx_t> left_;
  std::unordered_set<duck::idx_t> right_;
};

}  // namespace

void TurnGapsIntoBounds(duck::ClientContext& context, duck::LogicalOperator& join,
                        Expressions& conditions) {
  Rewriter(context, join).Rewrite(conditions);
}

void TurnGapsIntoBounds(duck::ClientContext& context,
                        duck::unique_ptr<duck::LogicalOperator>& plan) {
  for (auto& child : plan->children) TurnGapsIntoBounds(context, child);
  auto& inputs = plan->children;
  if (plan->type == Type::LOGICAL_FILTER && (inputs[0]->type == Type::LOGICAL_COMPARISON_JOIN ||
                                             inputs[0]->type == Type::LOGICAL_CROSS_PRODUCT)) {
    Rewriter(context, *inputs[0]).Rewrite(plan->expressions);
  }
  if (plan->type != Type::LOGICAL_ANY_JOIN) return;
  const auto& join = plan->Cast<duck::LogicalAnyJoin>();
  Expressions parts;
  parts.push_back(join.condition->Copy());
  duck::LogicalFilter::SplitPredicates(parts);
  if (join.condition->IsVolatile() || !Rewriter(context, *plan).Rewrite(parts)) return;
  duck::vector<duck::JoinCondition> conditions;
  Expressions others;
  duck::LogicalComparisonJoin::ExtractJoinConditions(context, join.join_type,
                                                     duck::JoinRefType::REGULAR, inputs[0],
                                                     inputs[1], parts, conditions, others);
  plan = duck::LogicalComparisonJoin::CreateJoin(
      context, join.join_type, duck::JoinRefType::REGULAR, std::move(inputs[0]),
      std::move(inputs[1]), std::move(conditions), std::move(others));
}

}  // namespace lacuna::query
