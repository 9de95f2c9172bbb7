#include <cmath>
#include <utility>

#include "duckdb/common/vector_operations/binary_executor.hpp"
#include "duckdb/common/vector_operations/unary_executor.hpp"
#include "query/types/file_types.h"
#include "query/types/time/digits.h"
#include "query/types/time/micro_call.h"
#include "query/types/time/parts.h"

namespace lacuna::query {
namespace {

using duck::BinaryExecutor;
using duck::DataChunk;
using duck::idx_t;
using duck::interval_t;
using duck::LogicalType;
using duck::ScalarFunction;
using duck::Vector;
using format::Int128;

template <typename Number>
int64_t Checked(Number nanos) {
  if (!(nanos > -kInfiniteTime && nanos < kInfiniteTime))
    throw duck::OutOfRangeException(kLongDurationMessage);
  return static_cast<int64_t>(nanos);
}

Int128 Finite(int64_t nanos) { return Checked(nanos); }

int64_t Negated(int64_t nanos) { return IsInfinite(nanos) ? -nanos : Checked(-Int128{nanos}); }

// A long double holds every 64-bit integer.
long double Exact(int64_t nanos) { return static_cast<long double>(Checked(nanos)); }

template <typename Left, typename Right, typename Operation>
ScalarFunction Binary(const LogicalType& left, const LogicalType& right, const LogicalType& result,
                      Operation operation) {
  using Result = decltype(operation(Left{}, Right{}));
  ScalarFunction function({left, right}, result,
                          [=](DataChunk& in, duck::ExpressionState&, Vector& out) {
                            BinaryExecutor::Execute<Left, Right, Result>(in.data[0], in.data[1],
                                                                         out, in.size(), operation);
                          });
  return MayFail(std::move(function));
}

// The same function with its two arguments the other way round.
ScalarFunction Swapped(ScalarFunction function) {
  std::swap(function.arguments[0], function.arguments[1]);
  function.function = [body = function.function](DataChunk& in, duck::ExpressionState& state,
                                                 Vector& out) {
    DataChunk swapped;
    swapped.data.emplace_back(in.data[1]);
    swapped.data.emplace_back(in.data[0]);
    swapped.SetCardinality(in);
    body(swapped, state, out);
  };
  return function;
}

// Dividing by zero gives null, as it does for an interval.
template <typename Right, typename Operation>
ScalarFunction Division(const LogicalType& right, const LogicalType& result, Operation operation) {
  using Result = decltype(operation(0, Right{}));
  ScalarFunction function({DurationType(), right}, result,
                          [=](DataChunk& in, duck::ExpressionState&, Vector& out) {
                            BinaryExecutor::ExecuteWithNulls<int64_t, Right, Result>(
                                in.data[0], in.data[1], out, in.size(),
                                [&](int64_t nanos, Right by, duck::ValidityMask& valid, idx_t row) {
                                  if (by != 0) return operation(Checked(nanos), by);
                                  valid.SetInvalid(row);
                                  return Result{};
                                });
                          });
  return MayFail(std::move(function));
}

template <typename Operation>
ScalarFunction Unary(const LogicalType& argument, Operation operation) {
  ScalarFunction function(
      {argument}, DurationType(), [=](DataChunk& in, duck::ExpressionState&, Vector& out) {
        duck::UnaryExecutor::Execute<int64_t, int64_t>(in.data[0], out, in.size(), operation);
      });
  return MayFail(std::move(function));
}

// A time and an interval, in either order. Only days and months need a calendar.
void AddInterval(int sign, DataChunk& in, duck::ExpressionState& state, Vector& out) {
  const size_t place = IsNanos(in.data[0].GetType()) ? 0 : 1;
  Vector& time = in.data[place];
  if (time.GetType() != TimeNanosType()) {
    bool on_calendar = false;
    Vector sum(out.GetType(), in.size());
    BinaryExecutor::Execute<int64_t, interval_t, int64_t>(
        time, in.data[1 - place], sum, in.size(), [&](int64_t nanos, const interval_t& span) {
          on_calendar |= span.months != 0 || span.days != 0;
          return Shifted(nanos, Int128{span.micros} * sign * kNanosPerMicro);
        });
    if (!on_calendar) {
      out.Reference(sum);
      return;
    }
  }
  Vector micros = MicroCall(in, state).Run();
  JoinVectors(micros, time, out, in.size());
}

template <int kSign>
duck::vector<ScalarFunction> Sums() {
  const LogicalType& duration = DurationType();
  const char* name = kSign > 0 ? "+" : "-";
  duck::vector<ScalarFunction> sums = {Binary<int64_t, int64_t>(
      duration, duration, duration,
      [](int64_t left, int64_t right) { return Checked(Finite(left) + (kSign * Finite(right))); })};
  const auto interval = [](DataChunk& in, duck::ExpressionState& state, Vector& out) {
    AddInterval(kSign, in, state, out);
  };
  for (const LogicalType& time : {LocalNanosType(), ZonedNanosType(), TimeNanosType()}) {
    const ScalarFunction shift = Binary<int64_t, int64_t>(
        time, duration, time, [wraps = time == TimeNanosType()](int64_t nanos, int64_t by) {
          if (!wraps) return Shifted(nanos, kSign * Finite(by));
          return FloorMod(nanos + (kSign * (Checked(by) % kDayNanos)), kDayNanos);
        });
    sums.push_back(shift);
    sums.push_back(WithMicroCall(name, {time, LogicalType::INTERVAL}, time, interval, name));
    if (kSign < 0) continue;
    sums.push_back(Swapped(shift));
    sums.push_back(WithMicroCall(name, {LogicalType::INTERVAL, time}, time, interval, name));
  }
  return sums;
}

duck::vector<ScalarFunction> Additions() {
  auto all = Sums<1>();
  all.push_back(Binary<duck::date_t, int64_t>(
      LogicalType::DATE, TimeNanosType(), LocalNanosType(), [](duck::date_t day, int64_t time) {
        if (!duck::Date::IsFinite(day)) return day.days > 0 ? kInfiniteTime : -kInfiniteTime;
        return NearTime((Int128{day.days} * kDayNanos) + time);
      }));
  all.push_back(Swapped(all.back()));
  return all;
}

duck::vector<ScalarFunction> Subtractions() {
  auto all = Sums<-1>();
  all.push_back(Unary(DurationType(), Negated));
  for (const LogicalType& time : {LocalNanosType(), ZonedNanosType(), TimeNanosType()}) {
    all.push_back(Binary<int64_t, int64_t>(
        time, time, DurationType(),
        [](int64_t left, int64_t right) { return Checked(Finite(left) - Finite(right)); }));
    all.back().bind_expression = [](duck::FunctionBindExpressionInput& input) {
      return HasFarConstant(input) ? OnMicros("-", input) : nullptr;
    };
  }
  return all;
}

duck::vector<ScalarFunction> Products() {
  const LogicalType& duration = DurationType();
  const auto whole = Binary<int64_t, int64_t>(
      duration, LogicalType::BIGINT, duration,
      [](int64_t nanos, int64_t by) { return Checked(Finite(nanos) * by); });
  const auto real = Binary<int64_t, double>(
      duration, LogicalType::DOUBLE, duration,
      [](int64_t nanos, double by) { return Checked(std::round(Exact(nanos) * by)); });
  return {whole, real, Swapped(whole), Swapped(real)};
}

duck::vector<ScalarFunction> Quotients() {
  const LogicalType& duration = DurationType();
  return {Division<int64_t>(LogicalType::BIGINT, duration,
                            [](int64_t nanos, int64_t by) { return nanos / by; }),
          Division<double>(LogicalType::DOUBLE, duration,
                           [](int64_t nanos, double by) { return Checked(Exact(nanos) / by); }),
          Division<int64_t>(duration, LogicalType::DOUBLE, [](int64_t nanos, int64_t by) {
            return static_cast<double>(Exact(nanos) / Exact(by));
          })};
}

void Add(duck::ExtensionLoader& loader, std::initializer_list<const char*> names,
         const duck::vector<ScalarFunction>& functions) {
  for (const char* name : names) {
    duck::ScalarFunctionSet set(name);
    set.functions = functions;
    loader.AddFunctionOverload(std::move(set));
  }
}

}  // namespace

void RegisterTimeArithmetic(duck::ExtensionLoader& loader) {
  const LogicalType& duration = DurationType();
  Add(loader, {"+", "add"}, Additions());
  Add(loader, {"-", "subtract"}, Subtractions());
  Add(loader, {"*", "multiply"}, Products());
  Add(loader, {"/"}, Quotients());
  Add(loader, {"//", "divide"},
      {Division<int64_t>(duration, LogicalType::BIGINT,
                         [](int64_t nanos, int64_t by) { return nanos / Checked(by); })});
  Add(loader, {"%", "mod"}, {Division<int64_t>(duration, duration, [](int64_t nanos, int64_t by) {
        return nanos % by;
      })});
  Add(loader, {"abs", "@"},
      {Unary(duration, [](int64_t nanos) { return nanos < 0 ? Negated(nanos) : nanos; })});
  ScalarFunction from_count =
      Unary(LogicalType::BIGINT, [](int64_t nanos) { return Checked(nanos); });
  from_count.name = "to_nanoseconds";
  loader.RegisterFunction(std::move(from_count));
}

}  // namespace lacuna::query
