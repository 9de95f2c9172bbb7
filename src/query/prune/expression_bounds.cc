#include "query/prune/expression_bounds.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string_view>
#include <utility>
#include <vector>

#include "duckdb/planner/expression/bound_cast_expression.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "duckdb/planner/expression/bound_operator_expression.hpp"
#include "duckdb/planner/expression/bound_reference_expression.hpp"
#include "query/types/bound_values.h"
#include "query/types/expressions.h"
#include "query/types/file_types.h"
#include "query/types/nanoseconds.h"
#include "query/types/zone_shifts.h"

namespace lacuna::query {
namespace {

using duck::LogicalType;
using duck::LogicalTypeId;
using format::Bounds;
using format::Int128;

// The years 1000 to 9999. Outside them eras, infinity and the width of a year break monotony.
constexpr Int128 kCalendarFirst = Int128{-354'000} * kDayNanos;
constexpr Int128 kCalendarLast = Int128{2'932'000} * kDayNanos;
// Adding a month folds the last days of a long month onto one day, at any time of that day.
constexpr int64_t kMonthFoldNanos = 5 * kDayNanos;
constexpr int64_t kWithinOneDayNanos = 21 * kHourNanos;

// In what way an expression is monotone in one of its arguments.
struct Rule {
  size_t argument = 0;
  // For a field that wraps around, such as the hour. Over a shorter span than this, it has not
  // wrapped unless its last value is below its first.
  int64_t span_nanos_max = 0;
  bool ignores_zone = false;
  bool adds_interval = false;
  int64_t slack_nanos = 0;          // how far back the function can step, zones aside
  std::optional<std::string> zone;  // if it is not the query's
};

bool IsTimestamp(const LogicalType& type) {
  return type.id() == LogicalTypeId::TIMESTAMP || type.id() == LogicalTypeId::TIMESTAMP_TZ ||
         type.id() == LogicalTypeId::TIMESTAMP_NS;
}

bool IsTime(const LogicalType& type) {
  return type.id() == LogicalTypeId::TIME || type.id() == LogicalTypeId::TIME_NS;
}

bool IsOnCalendar(const LogicalType& type) {
  return IsTimestamp(type) || type.id() == LogicalTypeId::DATE;
}

bool IsInstant(const LogicalType& type) {
  return type.id() == LogicalTypeId::TIMESTAMP_TZ || type == ZonedNanosType();
}

std::optional<Rule> CastRule(const LogicalType& from, const LogicalType& to) {
  if (from.IsNumeric() && to.IsNumeric()) return Rule{};
  if (IsOnCalendar(from) && IsOnCalendar(to)) {
    return Rule{.ignores_zone = IsInstant(from) && IsInstant(to)};
  }
  if (IsTimestamp(from) && IsTime(to)) return Rule{.span_nanos_max = kWithinOneDayNanos};
  if (IsTime(from) && IsTime(to)) return Rule{};
  return std::nullopt;
}

// For year(x), and for date_part('year', x).
std::optional<Rule> FieldRule(std::string_view field) {
  static const std::map<std::string_view, int64_t> kSpans = {{"year", 0},
                                                             {"isoyear", 0},
                                                             {"yearweek", 0},
                                                             {"decade", 0},
                                                             {"century", 0},
                                                             {"quarter", 260 * kDayNanos},
                                                             {"month", 300 * kDayNanos},
                                                             {"week", 300 * kDayNanos},
                                                             {"dayofyear", 300 * kDayNanos},
                                                             {"day", 25 * kDayNanos},
                                                             {"dayofmonth", 25 * kDayNanos},
                                                             {"dayofweek", 5 * kDayNanos},
                                                             {"isodow", 5 * kDayNanos},
                                                             {"hour", kWithinOneDayNanos}};
  if (field.starts_with("epoch")) return Rule{.ignores_zone = true};
  const auto span = kSpans.find(field);
  if (span == kSpans.end()) return std::nullopt;
  return Rule{.span_nanos_max = span->second};
}

// A call's arguments: the values of all but the one at `varying`.
struct Arguments {
  std::vector<duck::Value> values;
  size_t varying = 0;

  std::optional<std::string> Text(size_t index) const {
    if (index >= values.size() || index == varying) return std::nullopt;
    if (values[index].type().id() != LogicalTypeId::VARCHAR) return std::nullopt;
    return duck::StringValue::Get(values[index]);
  }
  bool HasMonths(size_t index) const {
    return index < values.size() && values[index].type().id() == LogicalTypeId::INTERVAL &&
           duck::IntervalValue::Get(values[index]).months != 0;
  }
};

// Zero, infinity and NaN can make NaN of a value between two ends that both give numbers.
bool AreOrdinaryNumbers(const Arguments& arguments) {
  return std::ranges::all_of(arguments.values, [](const duck::Value& value) {
    if (!value.type().IsFloating()) return true;
    return std::isnormal(value.GetValue<double>());
  });
}

// To tens or more, round() gives 0 for NaN, infinity and the largest numbers.
bool RoundsFloatsToTens(const std::string& name, const LogicalType& input,
                        const Arguments& arguments) {
  return name == "round" && input.IsFloating() && arguments.values.size() == 2 &&
         arguments.values[1].GetValue<int64_t>() < 0;
}

std::optional<Rule> NumberRule(const std::string& name, const LogicalType& input,
                               const Arguments& arguments) {
  static const std::set<std::string_view> kAnyArgument = {"+", "-", "*"};
  static const std::set<std::string_view> kFirstArgument = {
      "/",     "//",       "floor",        "ceil",           "ceiling",          "round",
      "trunc", "epoch_ms", "to_timestamp", "make_timestamp", "make_timestamp_ns"};
  const bool monotone =
      kAnyArgument.contains(name) || (kFirstArgument.contains(name) && arguments.varying == 0);
  if (!monotone || arguments.values.size() > 2 || !AreOrdinaryNumbers(arguments)) return {};
  if (RoundsFloatsToTens(name, input, arguments)) return {};
  return Rule{.ignores_zone = true};
}

std::optional<Rule> CalendarRule(const std::string& name, const Arguments& arguments) {
  static const std::set<std::string_view> kSortableFormats = {
      "%Y",     "%Y-%m",       "%Y-%m-%d",       "%Y%m",
      "%Y%m%d", "%Y-%m-%d %H", "%Y-%m-%d %H:%M", "%Y-%m-%d %H:%M:%S"};
  if (arguments.values.size() == 1) return name == "last_day" ? Rule{} : FieldRule(name);
  if (name == "+" || name == "-") {
    const bool months = arguments.HasMonths(1 - arguments.varying);
    return Rule{.adds_interval = true, .slack_nanos = months ? kMonthFoldNanos : 0};
  }
  if (name == "strftime") {
    const auto text = arguments.Text(1 - arguments.varying);
    return text && kSortableFormats.contains(*text) ? std::optional(Rule{}) : std::nullopt;
  }
  if (name == "date_diff" || name == "datediff") return Rule{};
  if (arguments.varying != 1) return std::nullopt;
  if (name == "date_trunc" || name == "datetrunc") return Rule{};
  if (name == "timezone") return Rule{.zone = arguments.Text(0)};
  if (name == "time_bucket" && !arguments.HasMonths(2)) return Rule{.zone = arguments.Text(2)};
  if ((name == "date_part" || name == "datepart") && arguments.Text(0)) {
    return FieldRule(duck::StringUtil::Lower(*arguments.Text(0)));
  }
  return std::nullopt;
}

std::optional<Rule> FunctionRule(duck::ClientContext& context,
                                 const duck::BoundFunctionExpression& call) {
  Arguments arguments;
  size_t varying_count = 0;
  for (size_t i = 0; i < call.children.size(); ++i) {
    const auto value = ConstantValue(context, *call.children[i]);
    if (value && value->IsNull()) return std::nullopt;
    arguments.values.push_back(value.value_or(duck::Value()));
    if (value) continue;
    arguments.varying = i;
    ++varying_count;
  }
  if (varying_count != 1) return std::nullopt;
  const LogicalType& input = call.children[arguments.varying]->return_type;
  std::optional<Rule> rule;
  if (input.IsNumeric()) rule = NumberRule(call.function.name, input, arguments);
  if (IsOnCalendar(input)) rule = CalendarRule(call.function.name, arguments);
  if (rule) rule->argument = arguments.varying;
  return rule;
}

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

// `argument` is a part of `function`.
BoundsFunction CompileStep(duck::ClientContext& context, ExpressionPtr function,
                           ExpressionPtr& argument, Rule rule) {
  if (!IsOrdered(function->return_type)) return {};
  BoundsFunction inner = CompileBounds(context, *argument);
  if (!inner) return {};
  LogicalType input = argument->return_type;
  argument = Reference(input, 0);
  auto step = std::make_shared<MonotoneStep>(context, std::move(function), std::move(input),
                                             std::move(rule));
  return [inner = std::move(inner), step](SlotBounds slots) { return step->Apply(inner(slots)); };
}

BoundsFunction CompileCast(duck::ClientContext& context, const duck::BoundCastExpression& cast) {
  auto rule = CastRule(cast.child->return_type, cast.return_type);
  if (!rule) return {};
  ExpressionPtr copy = cast.Copy();
  ExpressionPtr& argument = copy->Cast<duck::BoundCastExpression>().child;
  return CompileStep(context, std::move(copy), argument, *std::move(rule));
}

// Microseconds, to which up to 999 nanoseconds are then added.
BoundsFunction CompileWithNanos(duck::ClientContext& context, const duck::Expression& micros) {
  BoundsFunction inner = CompileBounds(context, micros);
  if (!inner) return {};
  return [inner = std::move(inner)](SlotBounds slots) {
    constexpr Int128 kLimit = std::numeric_limits<int64_t>::max() - kNanosPerMicro;
    Bounds bounds = inner(slots);
    if (!bounds.may_have_value) return bounds;
    if (!bounds.min || !bounds.max) return Bounds{};
    auto& max = std::get<Int128>(*bounds.max);
    if (std::get<Int128>(*bounds.min) < -kLimit || max > kLimit) return Bounds{};
    max += kNanosPerMicro - 1;
    return bounds;
  };
}

BoundsFunction CompileCall(duck::ClientContext& context,
                           const duck::BoundFunctionExpression& call) {
  if (call.function.name == kWithNanosFunction) return CompileWithNanos(context, *call.children[0]);
  auto rule = FunctionRule(context, call);
  if (!rule) return {};
  ExpressionPtr copy = call.Copy();
  ExpressionPtr& argument = copy->Cast<duck::BoundFunctionExpression>().children[rule->argument];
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
