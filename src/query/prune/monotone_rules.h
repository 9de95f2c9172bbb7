// Which casts and functions are monotone, and with what exceptions.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "format/bounds.h"
#include "query/duck.h"
#include "query/types/zone_shifts.h"

namespace lacuna::query {

// The years 1000 to 9999. Outside them eras, infinity and the width of a year break monotony.
inline constexpr format::Int128 kCalendarFirst = format::Int128{-354'000} * kDayNanos;
inline constexpr format::Int128 kCalendarLast = format::Int128{2'932'000} * kDayNanos;

// In what way an expression is monotone in one of its arguments.
struct Rule {
  size_t argument = 0;
  // For a field that wraps around, such as the hour. Over a shorter span than this, it has not
  // wrapped unless its last value is below its first.
  int64_t span_nanos_max = 0;
  bool ignores_zone = false;
  bool adds_interval = false;
  bool is_difference = false;       // of two instants
  int64_t slack_nanos = 0;          // how far back the function can step, zones aside
  std::optional<std::string> zone;  // if it is not the query's
};

// Each is empty unless the expression is monotone in its one argument that is not constant.
std::optional<Rule> CastRule(const duck::LogicalType& from, const duck::LogicalType& to);
std::optional<Rule> FunctionRule(duck::ClientContext& context,
                                 const duck::BoundFunctionExpression& call);

bool IsTimestamp(const duck::LogicalType& type);
// A timestamp or a date.
bool IsOnCalendar(const duck::LogicalType& type);
// A timestamp with a time zone.
bool IsInstant(const duck::LogicalType& type);

}  // namespace lacuna::query
