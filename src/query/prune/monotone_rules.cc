#include "query/prune/monotone_rules.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <string_view>
#include <vector>

#include "query/types/bound_values.h"
#include "query/types/expressions.h"
#include "query/types/file_types.h"

namespace lacuna::query {
namespace {

using duck::LogicalType;
using duck::LogicalTypeId;

// Adding a month folds the last days of a long month onto one day, at any time of that day.
constexpr int64_t kMonthFoldNanos = 5 * kDayNanos;
constexpr int64_t kWithinOneDayNanos = 21 * kHourNanos;

bool IsTime(const LogicalType& type) {
  return type.id() == LogicalTypeId::TIME || type.id() == LogicalTypeId::TIME_NS;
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
      "/",     "//",       "floor",        "ceil",           "ceiling",           "round",
      "trunc", "epoch_ms", "to_timestamp", "make_timestamp", "make_timestamp_ns", "__pg_year"};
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

// For `c - ts` and `ts - c`. The result has no months, and its days and its time have one sign, so
// it compares as its length does, which is the time that passed.
std::optional<Rule> DifferenceRule(const std::string& name, const LogicalType& input,
                                   const Arguments& arguments) {
  if (name != "-" || arguments.values.size() != 2 || !IsTimestamp(input)) return std::nullopt;
  const auto other = BoundsOfValue(arguments.values[1 - arguments.varying]).min;
  if (!other) return std::nullopt;
  const auto time = std::get<format::Int128>(*other);
  if (time < kCalendarFirst || time > kCalendarLast) return std::nullopt;
  return Rule{.ignores_zone = true, .is_difference = true};
}

bool IsDifference(const duck::Expression& expression) {
  if (expression.GetExpressionClass() != duck::ExpressionClass::BOUND_FUNCTION) return false;
  const auto& call = expression.Cast<duck::BoundFunctionExpression>();
  return call.function.name == "-" && call.return_type.id() == LogicalTypeId::INTERVAL &&
         IsTimestamp(call.children[0]->return_type);
}

// For epoch(difference) and the like, which are proportional to its length. That is not so of other
// intervals: 12 months compare as 360 days, and have the epoch of 365.25.
std::optional<Rule> LengthRule(const std::string& name, const Arguments& arguments) {
  const bool by_name = name == "date_part" || name == "datepart";
  const std::string field = by_name ? arguments.Text(0).value_or("") : name;
  if (!duck::StringUtil::Lower(field).starts_with("epoch")) return std::nullopt;
  return Rule{.ignores_zone = true};
}

}  // namespace

bool IsTimestamp(const LogicalType& type) {
  return type.id() == LogicalTypeId::TIMESTAMP || type.id() == LogicalTypeId::TIMESTAMP_TZ ||
         (type.id() == LogicalTypeId::TIMESTAMP_NS && type != DurationType());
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
  if (from == DurationType() && to.id() == LogicalTypeId::BIGINT) return Rule{};
  return std::nullopt;
}

std::optional<Rule> FunctionRule(duck::ClientContext& context,
                                 const duck::BoundFunctionExpression& call) {
  static const std::set<std::string_view> kSums = {"+", "-", "add", "subtract"};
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
  if (IsOnCalendar(input)) {
    rule = call.return_type.id() == LogicalTypeId::INTERVAL
               ? DifferenceRule(call.function.name, input, arguments)
               : CalendarRule(call.function.name, arguments);
  }
  if (call.return_type == DurationType() && kSums.contains(call.function.name)) {
    rule = Rule{.ignores_zone = true};
  } else if (input == DurationType() || IsDifference(*call.children[arguments.varying])) {
    rule = LengthRule(call.function.name, arguments);
  }
  if (rule) rule->argument = arguments.varying;
  return rule;
}

}  // namespace lacuna::query
