#include "query/prune/expression_bounds.h"

#include <algorithm>
#include <limits>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "duckdb/planner/expression/bound_cast_expression.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "duckdb/planner/expression/bound_operator_expression.hpp"
#include "duckdb/planner/expression/bound_reference_expression.hpp"
#include "query/prune/monotone_rules.h"
#include "query/types/bound_values.h"
#include "query/types/cast_variants.h"
#include "query/types/expressions.h"
#include "query/types/file_types.h"
#include "query/types/zone_shifts.h"

namespace lacuna::query {
namespace {

using duck::LogicalType;
using format::Bounds;
using format::Int128;

// One cast or function, applied to the ends of its argument's bounds.
class MonotoneStep {
 public:
  // `function` takes its argument from reference 0.
  MonotoneStep(duck::ClientContext& context, ExpressionPtr function, LogicalType input, Rule rule)
      : function_(std::move(function)),
        executor_(context, *function_),
        input_(std::move(input)),
        rule_(std::move(rule)) {
    if (rule_.ignores_zone || !IsTimestamp(input_)) return;
    if (!IsInstant(input_) && !IsInstant(function_->return_type)) return;
    const std::string zone = rule_.zone.value_or(context.GetClientProperties().time_zone);
    if (zone != "UTC") shifts_.emplace(context, zone);
  }

  Bounds Apply(const Bounds& in) {
    if (in.may_have_nan && input_.IsFloating() && !function_->return_type.IsFloating()) return {};
    Bounds out = {.may_have_null = in.may_have_null,
                  .may_have_nan = in.may_have_nan && input_.IsFloating(),
                  .may_have_value = in.may_have_value};
    if (!in.may_have_value) return out;
    if (!in.min || !in.max) return {};
    try {
      return MapEnds(*in.min, *in.max, out) ? out : Bounds{};
    } catch (const duck::Exception&) {
      // An overflow at an end, say. Whether it is an error of the query depends on the rows.
      return {};
    }
  }

 private:
  bool MapEnds(format::Value min, format::Value max, Bounds& out) {
    if (IsOnCalendar(input_) && !Widen(std::get<Int128>(min), std::get<Int128>(max))) return false;
    out.min = Evaluate(min, End::kMin);
    out.max = Evaluate(max, End::kMax);
    if (!out.min || !out.max) return false;
    if (*out.min <= *out.max) return true;
    std::swap(out.min, out.max);
    return rule_.span_nanos_max == 0;
  }

  // Moves the ends apart until they cover every backward step of the function.
  bool Widen(Int128& min, Int128& max) {
    const int64_t unit_nanos = IsTimestamp(input_) ? 1 : kDayNanos;
    if (min * unit_nanos < kCalendarFirst || max * unit_nanos > kCalendarLast) return false;
    if (IsTimestamp(input_)) {
      min -= rule_.slack_nanos;
      max += rule_.slack_nanos;
      min -= ShiftAt(min, End::kMin);
      max += ShiftAt(max, End::kMax);
    }
    return rule_.span_nanos_max == 0 || (max - min) * unit_nanos < rule_.span_nanos_max;
  }

  int64_t ShiftAt(Int128 time, End end) {
    if (!shifts_) return 0;
    if (!rule_.adds_interval) {
      return IsInstant(input_) ? shifts_->AtInstant(time) : shifts_->Around(time);
    }
    const auto result = Evaluate(time, end);
    const bool lands = result && IsTimestamp(function_->return_type);
    return shifts_->Around(time) + (lands ? shifts_->Around(std::get<Int128>(*result)) : 0);
  }

  // Empty if the result is null or NaN.
  std::optional<format::Value> Evaluate(const format::Value& bound, End end) {
    const auto argument = ValueAtEnd(input_, bound, end);
    if (!argument) return std::nullopt;
    duck::DataChunk input;
    input.InitializeEmpty({input_});
    input.data[0].Reference(*argument);
    input.SetCardinality(1);
    duck::Vector result(function_->return_type, 1);
    executor_.ExecuteExpression(input, result);
    return BoundsOfValue(result.GetValue(0)).min;
  }

  ExpressionPtr function_;
  duck::ExpressionExecutor executor_;
  LogicalType input_;
  Rule rule_;
  std::optional<ZoneShifts> shifts_;
};

// `function` takes `argument` from reference 0.
BoundsFunction CompileStep(duck::ClientContext& context, ExpressionPtr function,
                           const duck::Expression& argument, Rule rule) {
  if (!IsOrdered(function->return_type) && !rule.is_difference) return {};
  BoundsFunction inner = CompileBounds(context, argument);
  if (!inner) return {};
  auto step = std::make_shared<MonotoneStep>(context, std::move(function), argument.return_type,
                                             std::move(rule));
  return [inner = std::move(inner), step](SlotBounds slots) { return step->Apply(inner(slots)); };
}

BoundsFunction CompileCast(duck::ClientContext& context, const duck::BoundCastExpression& cast) {
  auto rule = CastRule(cast.child->return_type, cast.return_type);
  if (!rule) return {};
  ExpressionPtr copy = cast.Copy();
  copy->Cast<duck::BoundCastExpression>().child = Reference(cast.child->return_type, 0);
  // That variant does not keep the order of far times. The plain cast gives no bounds for them.
  if (VariantOf(cast) == CastVariant::kEqualToNone)
    SetVariant(context, copy->Cast<duck::BoundCastExpression>(), CastVariant::kPlain);
  BoundsFunction step = CompileStep(context, std::move(copy), *cast.child, *std::move(rule));
  if (!step || !cast.try_cast) return step;
  // It can fail between two ends that it converts, such as 0 and infinity.
  return [step = std::move(step)](SlotBounds slots) {
    Bounds bounds = step(slots);
    bounds.may_have_null = true;
    return bounds;
  };
}

// abs falls until 0 and then rises, so its extremes are at the ends or at 0. NaN stays NaN.
template <typename Number>
void FoldAtZero(Number& min, Number& max) {
  const Number least = std::max({min, -max, Number{0}});
  max = std::max(-min, max);
  min = least;
}

BoundsFunction CompileAbs(duck::ClientContext& context, const duck::Expression& number) {
  BoundsFunction inner = CompileBounds(context, number);
  if (!inner || (!number.return_type.IsNumeric() && number.return_type != DurationType()))
    return {};
  return [inner = std::move(inner)](SlotBounds slots) {
    Bounds bounds = inner(slots);
    if (!bounds.may_have_value) return bounds;
    if (!bounds.min || !bounds.max) return Bounds{};
    if (auto* min = std::get_if<double>(&*bounds.min)) {
      FoldAtZero(*min, std::get<double>(*bounds.max));
    } else if (std::get<Int128>(*bounds.min) == std::numeric_limits<Int128>::min()) {
      return Bounds{};
    } else {
      FoldAtZero(std::get<Int128>(*bounds.min), std::get<Int128>(*bounds.max));
    }
    return bounds;
  };
}

// The optimizer drops the check for overflow where no row that passes the query's other conditions
// needs it. A bound may come from any row.
bool MayHaveLostItsCheck(const duck::BoundFunctionExpression& call) {
  const std::string& name = call.function.name;
  return (name == "+" || name == "-" || name == "*") && call.return_type.IsNumeric();
}

BoundsFunction CompileCall(duck::ClientContext& context,
                           const duck::BoundFunctionExpression& call) {
  // The binder puts this around intervals that are compared. It keeps their length and sign.
  if (call.function.name == "normalized_interval") return CompileBounds(context, *call.children[0]);
  if (call.function.name == "abs") return CompileAbs(context, *call.children[0]);
  auto rule = FunctionRule(context, call);
  if (!rule) return {};
  ExpressionPtr copy = call.Copy();
  const duck::Expression& argument = *call.children[rule->argument];
  auto& arguments = copy->Cast<duck::BoundFunctionExpression>().children;
  arguments[rule->argument] = Reference(argument.return_type, 0);
  if (MayHaveLostItsCheck(call)) copy = Call(context, call.function.name, std::move(arguments));
  return CompileStep(context, std::move(copy), argument, *std::move(rule));
}

BoundsFunction CompileCoalesce(duck::ClientContext& context,
                               const duck::BoundOperatorExpression& coalesce) {
  std::vector<BoundsFunction> choices;
  for (const auto& child : coalesce.children) {
    choices.push_back(CompileBounds(context, *child));
    if (!choices.back()) return {};
  }
  return [choices = std::move(choices)](SlotBounds slots) {
    Bounds all = Bounds::AllNull();
    for (const BoundsFunction& choice : choices) {
      if (!std::exchange(all.may_have_null, false)) break;
      all = format::Union(all, choice(slots));
    }
    return all;
  };
}

}  // namespace

BoundsFunction CompileBounds(duck::ClientContext& context, const duck::Expression& expression) {
  if (const auto value = ConstantValue(context, expression)) {
    return [bounds = BoundsOfValue(*value)](SlotBounds) { return bounds; };
  }
  switch (expression.GetExpressionType()) {
    case duck::ExpressionType::BOUND_REF:
      return [slot = expression.Cast<duck::BoundReferenceExpression>().index,
              floating = expression.return_type.IsFloating()](SlotBounds slots) {
        Bounds bounds = slots[slot];
        bounds.may_have_nan &= floating;
        return bounds;
      };
    case duck::ExpressionType::OPERATOR_CAST:
      return CompileCast(context, expression.Cast<duck::BoundCastExpression>());
    case duck::ExpressionType::BOUND_FUNCTION:
      return CompileCall(context, expression.Cast<duck::BoundFunctionExpression>());
    case duck::ExpressionType::OPERATOR_COALESCE:
      return CompileCoalesce(context, expression.Cast<duck::BoundOperatorExpression>());
    default:
      return {};
  }
}

}  // namespace lacuna::query
