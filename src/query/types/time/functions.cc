// Fields, zones, buckets and distances.
#include <optional>
#include <set>
#include <string_view>
#include <utility>

#include "duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp"
#include "duckdb/common/enums/date_part_specifier.hpp"
#include "duckdb/common/vector_operations/binary_executor.hpp"
#include "duckdb/common/vector_operations/ternary_executor.hpp"
#include "duckdb/common/vector_operations/unary_executor.hpp"
#include "duckdb/planner/expression/bound_cast_expression.hpp"
#include "query/types/expressions.h"
#include "query/types/file_types.h"
#include "query/types/time/digits.h"
#include "query/types/time/micro_call.h"
#include "query/types/time/parts.h"
#include "query/types/time/same_unit.h"
#include "query/types/time/text.h"

namespace lacuna::query {
namespace {

using duck::BinaryExecutor;
using duck::DataChunk;
using duck::ExpressionState;
using duck::idx_t;
using duck::LogicalType;
using duck::ScalarFunction;
using duck::Vector;
using format::Int128;
using Input = duck::FunctionBindExpressionInput;

// Monday 2000-01-03, from which DuckDB counts buckets.
constexpr int64_t kBucketOrigin = 10'959 * kDayNanos;

// Fields that the wall clock alone settles.
const std::set<std::string>& WallClockFields() {
  static const std::set<std::string> fields = {
      "year",      "isoyear",   "quarter", "month", "week",   "day",   "dayofmonth",
      "dayofweek", "dayofyear", "isodow",  "hour",  "minute", "second"};
  return fields;
}

// The first argument in lower case, if it is constant.
std::string PartOf(const Input& input) {
  const auto part = ConstantValue(input.context, *input.children[0]);
  return part ? duck::StringUtil::Lower(part->ToString()) : "";
}

ExpressionPtr CastTo(const Input& input, ExpressionPtr& time, const LogicalType& type) {
  return duck::BoundCastExpression::AddCastToType(input.context, std::move(time), type);
}

ExpressionPtr BindOnMicros(Input& input) { return OnMicros(NameOf(input), input); }

// Null for infinity.
template <typename Field>
ScalarFunction FieldOf(const char* name, const LogicalType& type, Field field) {
  using Result = decltype(field(0));
  const auto body = [field](DataChunk& in, ExpressionState&, Vector& out) {
    duck::UnaryExecutor::ExecuteWithNulls<int64_t, Result>(
        in.data[0], out, in.size(), [&](int64_t nanos, duck::ValidityMask& valid, idx_t row) {
          if (IsInfinite(nanos)) valid.SetInvalid(row);
          return field(nanos);
        });
  };
  return {
      name, {type}, std::is_integral_v<Result> ? LogicalType::BIGINT : LogicalType::DOUBLE, body};
}

// The hour or the minute. The engine would make a date and a time of each row.
template <int64_t kUnitSeconds, int64_t kPeriod>
void ClockField(DataChunk& in, ExpressionState& state, Vector& out) {
  const bool is_zoned = in.data[0].GetType() == ZonedNanosType();
  const Zone& zone = is_zoned ? ZoneOf(state.GetContext()) : Zone::Named("UTC");
  Vector times(in.data[0]);
  CollapseIfInOneUnit(times, in.size(), &zone, kUnitSeconds);
  WallClock clock(zone);
  duck::UnaryExecutor::ExecuteWithNulls<int64_t, int64_t>(
      times, out, in.size(), [&](int64_t nanos, duck::ValidityMask& valid, idx_t row) {
        if (IsInfinite(nanos)) valid.SetInvalid(row);
        const int64_t seconds = FloorDivide(nanos, kSecondNanos);
        return FloorMod(FloorDivide(seconds + clock.OffsetAt(seconds), kUnitSeconds), kPeriod);
      });
}

// The duration is the last argument. OnMicros would read a literal's text as an interval, which
// does not carry hours into days.
ExpressionPtr BindFieldOfDuration(Input& input) {
  input.children.back() = CastTo(input, input.children.back(), LogicalType::INTERVAL);
  return Call(input.context, NameOf(input), std::move(input.children));
}

ExpressionPtr BindDatePart(Input& input) {
  const std::string part = PartOf(input);
  ExpressionPtr& time = input.children[1];
  if (part == "epoch") return Call(input.context, part, std::move(time));
  if (NamesNanoseconds(part)) return Call(input.context, "nanosecond", std::move(time));
  if (time->return_type == DurationType()) return BindFieldOfDuration(input);
  if (time->return_type == ZonedNanosType() && WallClockFields().contains(part)) {
    return Call(input.context, part, std::move(time));
  }
  return OnMicros(NameOf(input), input);
}

void RegisterFields(duck::ExtensionLoader& loader) {
  for (const LogicalType& type : NanoTypes()) {
    loader.AddFunctionOverload(FieldOf("epoch_ns", type, [](int64_t nanos) { return nanos; }));
    loader.AddFunctionOverload(FieldOf("epoch", type, [](int64_t nanos) {
      // In this way, whole microseconds give just what DuckDB's own types do.
      const int64_t micros = nanos / kNanosPerMicro;
      const int64_t digits = nanos % kNanosPerMicro;
      if (digits == 0) return static_cast<double>(micros) / duck::Interval::MICROS_PER_SEC;
      return static_cast<double>(static_cast<long double>(nanos) / kSecondNanos);
    }));
    loader.AddFunctionOverload(
        FieldOf("nanosecond", type, [is_signed = type == DurationType()](int64_t nanos) {
          return is_signed ? nanos % kMinuteNanos : FloorMod(nanos, kMinuteNanos);
        }));
    for (const char* name : {"date_part", "datepart"}) {
      loader.AddFunctionOverload(
          Replaced(name, {LogicalType::VARCHAR, type}, LogicalType::BIGINT, BindDatePart));
      loader.AddFunctionOverload(
          Replaced(name, {LogicalType::LIST(LogicalType::VARCHAR), type}, LogicalType::STRUCT({}),
                   type == DurationType() ? BindFieldOfDuration : BindOnMicros));
    }
  }
  const auto on_wall_clock = [](Input& input) {
    return Call(input.context, NameOf(input),
                CastTo(input, input.children[0], LogicalType::TIMESTAMP));
  };
  for (const LogicalType& type : NanoTimestampTypes()) {
    loader.AddFunctionOverload(
        ScalarFunction("hour", {type}, LogicalType::BIGINT, ClockField<3600, 24>));
    loader.AddFunctionOverload(
        ScalarFunction("minute", {type}, LogicalType::BIGINT, ClockField<60, 60>));
    for (const std::string& name : WallClockFields()) {
      if (name == "hour" || name == "minute") continue;
      loader.AddFunctionOverload(Replaced(name, {type}, LogicalType::BIGINT, on_wall_clock));
    }
  }
}

void AtTimeZone(DataChunk& in, ExpressionState& /*state*/, Vector& out) {
  const bool from_instant = in.data[1].GetType() == ZonedNanosType();
  duck::string_t last_name;
  const Zone* zone = nullptr;
  std::optional<WallClock> clock;
  BinaryExecutor::Execute<duck::string_t, int64_t, int64_t>(
      in.data[0], in.data[1], out, in.size(), [&](const duck::string_t& name, int64_t nanos) {
        if (!clock || name != last_name) {
          zone = &Zone::Named(name.GetString());
          clock.emplace(*zone);
          last_name = name;
        }
        const int64_t seconds = FloorDivide(nanos, kSecondNanos);
        const int64_t by = from_instant ? clock->OffsetAt(seconds) : -zone->OffsetOfLocal(seconds);
        return Shifted(nanos, Int128{by} * kSecondNanos);
      });
}

// The start of the bucket, which may lie before the first time that nanoseconds can hold.
Int128 BucketOf(int64_t width, int64_t nanos, int64_t origin) {
  if (width <= 0) throw duck::InvalidInputException("a bucket's width must be more than 0");
  const int64_t into = FloorMod(nanos, width) - FloorMod(origin, width);
  return Int128{nanos} - into - (into < 0 ? width : 0);
}

void BucketByDuration(DataChunk& in, ExpressionState& /*state*/, Vector& out) {
  Vector usual(duck::Value::BIGINT(kBucketOrigin));
  duck::TernaryExecutor::Execute<int64_t, int64_t, int64_t, int64_t>(
      in.data[0], in.data[1], in.ColumnCount() > 2 ? in.data[2] : usual, out, in.size(),
      [](int64_t width, int64_t nanos, int64_t origin) {
        return IsInfinite(nanos) ? nanos : NearTime(BucketOf(width, nanos, origin));
      });
}

// Only for a constant width without months. Neighbouring rows mostly share their bucket.
void BucketByInterval(DataChunk& in, ExpressionState& /*state*/, Vector& out) {
  const auto width =
      static_cast<int64_t>(NanosOf(duck::IntervalValue::Get(in.data[0].GetValue(0))));
  int64_t first = 0;
  int64_t end = 0;
  int64_t micros = 0;
  duck::UnaryExecutor::Execute<int64_t, int64_t>(in.data[1], out, in.size(), [&](int64_t nanos) {
    if (nanos > first && nanos < end) return micros;
    if (IsInfinite(nanos)) return nanos;
    const Int128 start = BucketOf(width, nanos, kBucketOrigin);
    first = static_cast<int64_t>(std::max<Int128>(start - 1, -kInfiniteTime));
    end = static_cast<int64_t>(std::min<Int128>(start + width, kInfiniteTime));
    return micros = static_cast<int64_t>(start / kNanosPerMicro);
  });
}

ExpressionPtr BindBucketByInterval(Input& input) {
  const auto width = ConstantValue(input.context, *input.children[0]);
  const bool plain = width && duck::IntervalValue::Get(*width).months == 0 &&
                     FitsNanos(NanosOf(duck::IntervalValue::Get(*width)));
  return plain ? nullptr : OnMicros("time_bucket", input);
}

std::optional<int64_t> ClockUnit(const std::string& part) {
  if (part == "second") return kSecondNanos;
  if (part == "minute") return kMinuteNanos;
  if (part == "hour") return kHourNanos;
  return std::nullopt;
}

// Only for a constant ClockUnit.
void TruncateInstant(DataChunk& in, ExpressionState& state, Vector& out) {
  const int64_t unit =
      ClockUnit(duck::StringUtil::Lower(in.data[0].GetValue(0).ToString())).value() / kSecondNanos;
  const Zone& zone = ZoneOf(state.GetContext());
  Vector times(in.data[1]);
  CollapseIfInOneUnit(times, in.size(), &zone, unit);
  WallClock clock(zone);
  duck::UnaryExecutor::Execute<int64_t, int64_t>(times, out, in.size(), [&](int64_t nanos) {
    if (IsInfinite(nanos)) return nanos;
    const int64_t seconds = FloorDivide(nanos, kSecondNanos);
    const int64_t into_unit = FloorMod(seconds + clock.OffsetAt(seconds), unit);
    return (seconds - into_unit) * duck::Interval::MICROS_PER_SEC;
  });
}

void BucketFromOrigin(DataChunk& in, ExpressionState& state, Vector& out) {
  MicroCall call(in, state);
  BinaryExecutor::Execute<int64_t, int64_t, int64_t>(
      in.data[1], in.data[2], call.Replace(1), in.size(), [](int64_t nanos, int64_t origin) {
        return FloorToMicros(Shifted(nanos, -LastDigits(origin)));
      });
  Vector micros = call.Run();
  JoinVectors(micros, in.data[2], out, in.size());
}

// The last bin must reach the maximum, so that is rounded up.
ExpressionPtr BindBins(Input& input) {
  input.children[1] = Call(
      input.context, "+", std::move(input.children[1]),
      Call(input.context, "to_nanoseconds", Constant(duck::Value::BIGINT(kNanosPerMicro - 1))));
  return BindOnMicros(input);
}

void RegisterBuckets(duck::ExtensionLoader& loader, const LogicalType& time) {
  const std::string name = "time_bucket";
  const LogicalType interval = LogicalType::INTERVAL;
  duck::ScalarFunctionSet set(name);
  set.AddFunction({{interval, time}, MicroType(time), BucketByInterval});
  set.functions.back().bind_expression = BindBucketByInterval;
  set.AddFunction({{DurationType(), time}, time, BucketByDuration});
  set.AddFunction({{DurationType(), time, time}, time, BucketByDuration});
  set.AddFunction(WithMicroCall(name, {interval, time, time}, time, BucketFromOrigin, name));
  set.AddFunction(Replaced(name, {interval, time, MicroType(time)}, MicroType(time), BindOnMicros));
  if (time == ZonedNanosType()) {
    set.AddFunction(
        Replaced(name, {interval, time, LogicalType::VARCHAR}, MicroType(time), BindOnMicros));
  }
  for (ScalarFunction& function : set.functions) function = MayFail(function);
  loader.AddFunctionOverload(std::move(set));
}

// DuckDB counts whole units between times that it has rounded down, with a zone to milliseconds. So
// both are moved until `from` is whole, and `to` is then rounded towards it. Gives `to`.
int64_t MicrosTowards(int64_t from, int64_t to, int64_t unit) {
  if (IsInfinite(from) || IsInfinite(to)) return FloorToMicros(to);
  const Int128 whole_units = (Int128{to} - from) / unit;
  return static_cast<int64_t>((FloorDivide(from, unit) + whole_units) * unit / kNanosPerMicro);
}

void WholeUnitsBetween(DataChunk& in, ExpressionState& state, Vector& out) {
  MicroCall call(in, state);
  for (const size_t side : {1, 2}) {
    duck::TernaryExecutor::Execute<duck::string_t, int64_t, int64_t, int64_t>(
        in.data[0], in.data[1], in.data[2], call.Replace(side), in.size(),
        [&](const duck::string_t& part, int64_t from, int64_t to) {
          const bool micros =
              duck::GetDatePartSpecifier(part.GetString()) == duck::DatePartSpecifier::MICROSECONDS;
          return MicrosTowards(from, side == 1 ? from : to, micros ? kNanosPerMicro : kMilliNanos);
        });
  }
  Vector units = call.Run();
  out.Reference(units);
}

void Age(DataChunk& in, ExpressionState& state, Vector& out) {
  MicroCall call(in, state);
  BinaryExecutor::Execute<int64_t, int64_t, int64_t>(
      in.data[1], in.data[0], call.Replace(0), in.size(),
      [](int64_t from, int64_t to) { return MicrosTowards(from, to, kNanosPerMicro); });
  Vector age = call.Run();
  out.Reference(age);
}

ExpressionPtr NanosBetween(Input& input) {
  return Call(input.context, "epoch_ns",
              Call(input.context, "-", std::move(input.children[2]), std::move(input.children[1])));
}

void RegisterDistances(duck::ExtensionLoader& loader, const LogicalType& time) {
  const duck::vector<LogicalType> arguments = {LogicalType::VARCHAR, time, time};
  for (const char* name : {"date_diff", "datediff"}) {
    loader.AddFunctionOverload(Replaced(name, arguments, LogicalType::BIGINT, [](Input& input) {
      return NamesNanoseconds(PartOf(input)) ? NanosBetween(input) : BindOnMicros(input);
    }));
  }
  for (const char* name : {"date_sub", "datesub"}) {
    ScalarFunction whole =
        WithMicroCall(name, arguments, LogicalType::BIGINT, WholeUnitsBetween, name);
    whole.bind_expression = [](Input& input) {
      if (NamesNanoseconds(PartOf(input))) return NanosBetween(input);
      return HasFarConstant(input) ? BindOnMicros(input) : nullptr;
    };
    loader.AddFunctionOverload(std::move(whole));
  }
  if (time == TimeNanosType()) return;
  ScalarFunction age = WithMicroCall("age", {time, time}, LogicalType::INTERVAL, Age, "age");
  age.bind_expression = [](Input& input) {
    return HasFarConstant(input) ? BindOnMicros(input) : nullptr;
  };
  loader.AddFunctionOverload(std::move(age));
}

}  // namespace

void RegisterTimeFunctions(duck::ExtensionLoader& loader) {
  RegisterFields(loader);
  RegisterDistances(loader, TimeNanosType());
  for (const LogicalType& time : NanoTimestampTypes()) {
    RegisterBuckets(loader, time);
    RegisterDistances(loader, time);
    ScalarFunction in_zone("timezone", {LogicalType::VARCHAR, time},
                           time == ZonedNanosType() ? LocalNanosType() : ZonedNanosType(),
                           AtTimeZone);
    loader.AddFunctionOverload(MayFail(std::move(in_zone)));
  }
  for (const char* name : {"date_trunc", "datetrunc"}) {
    const LogicalType text = LogicalType::VARCHAR;
    loader.AddFunctionOverload(
        Replaced(name, {text, LocalNanosType()}, LogicalType::TIMESTAMP, BindOnMicros));
    ScalarFunction zoned(name, {text, ZonedNanosType()}, LogicalType::TIMESTAMP_TZ,
                         TruncateInstant);
    zoned.bind_expression = [](Input& input) {
      return ClockUnit(PartOf(input)) ? nullptr : OnMicros("date_trunc", input);
    };
    loader.AddFunctionOverload(std::move(zoned));
  }
  loader.AddFunctionOverload(
      Replaced("equi_width_bins",
               {LocalNanosType(), LocalNanosType(), LogicalType::BIGINT, LogicalType::BOOLEAN},
               LogicalType::LIST(LogicalType::TIMESTAMP), BindBins));
  for (ScalarFunction& function : loader.GetFunction("make_timestamp_ns").functions.functions) {
    function.return_type = LocalNanosType();
  }
}

}  // namespace lacuna::query
