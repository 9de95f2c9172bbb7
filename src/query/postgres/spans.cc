#include "query/postgres/spans.h"

#include <cmath>
#include <utility>
#include <vector>

namespace lacuna::query::postgres {
namespace {

using duck::interval_t;
using duck::LogicalType;

template <bool kDivides>
duck::interval_t Scaled(duck::interval_t span, double factor) {
  if (kDivides && factor == 0) throw duck::OutOfRangeException("division by zero");
  const auto scale = [factor](double count) { return kDivides ? count / factor : count * factor; };
  const auto to_micro = [](double count) { return std::rint(count * 1e6) / 1e6; };
  constexpr double kDaySeconds = 86'400;
  const double months = std::trunc(scale(span.months));
  double days = std::trunc(scale(span.days));
  const double spilled_days = to_micro((scale(span.months) - months) * 30);
  double seconds =
      to_micro((scale(span.days) - days + spilled_days - std::trunc(spilled_days)) * kDaySeconds);
  days += std::trunc(seconds / kDaySeconds) + std::trunc(spilled_days);
  seconds -= std::trunc(seconds / kDaySeconds) * kDaySeconds;
  const double micros = std::rint(scale(static_cast<double>(span.micros)) + seconds * 1e6);
  if (!(std::abs(months) < 2e9 && std::abs(days) < 2e9 && std::abs(micros) < 9e18))
    throw duck::OutOfRangeException("interval out of range");
  return {static_cast<int32_t>(months), static_cast<int32_t>(days), static_cast<int64_t>(micros)};
}

interval_t Plus(interval_t a, interval_t b) {
  interval_t sum{};
  if (__builtin_add_overflow(a.months, b.months, &sum.months) ||
      __builtin_add_overflow(a.days, b.days, &sum.days) ||
      __builtin_add_overflow(a.micros, b.micros, &sum.micros)) {
    throw duck::OutOfRangeException("interval out of range");
  }
  return sum;
}

struct Total {
  interval_t sum;
  int64_t count;
};

template <bool kIsMean>
struct Totalling {
  template <typename State>
  static void Initialize(State& total) {
    total = {{0, 0, 0}, 0};
  }
  template <typename Input, typename State, typename>
  static void Operation(State& total, const Input& input, duck::AggregateUnaryInput&) {
    total = {Plus(total.sum, input), total.count + 1};
  }
  template <typename Input, typename State, typename Self>
  static void ConstantOperation(State& total, const Input& input, duck::AggregateUnaryInput& row,
                                duck::idx_t count) {
    for (duck::idx_t i = 0; i < count; ++i) Operation<Input, State, Self>(total, input, row);
  }
  template <typename State, typename>
  static void Combine(const State& source, State& total, duck::AggregateInputData&) {
    total = {Plus(total.sum, source.sum), total.count + source.count};
  }
  template <typename Output, typename State>
  static void Finalize(State& total, Output& output, duck::AggregateFinalizeData& data) {
    if (total.count == 0) return data.ReturnNull();
    output = kIsMean ? Divided(total.sum, static_cast<double>(total.count)) : total.sum;
  }
  static bool IgnoreNull() { return true; }
};

template <bool kIsMean>
duck::AggregateFunction Totaller() {
  return duck::AggregateFunction::UnaryAggregate<Total, interval_t, interval_t, Totalling<kIsMean>>(
      LogicalType::INTERVAL, LogicalType::INTERVAL);
}

duck::Value Percentile(const duck::Value& sorted, double fraction) {
  if (!(fraction >= 0 && fraction <= 1))
    throw duck::OutOfRangeException("a percentile must be between 0 and 1");
  std::vector<interval_t> spans;
  for (const duck::Value& item : duck::ListValue::GetChildren(sorted)) {
    if (!item.IsNull()) spans.push_back(duck::IntervalValue::Get(item));
  }
  if (spans.empty()) return duck::Value(LogicalType::INTERVAL);
  const double place = fraction * static_cast<double>(spans.size() - 1);
  const interval_t low = spans[static_cast<size_t>(std::floor(place))];
  const interval_t step =
      Plus(spans[static_cast<size_t>(std::ceil(place))], duck::Interval::Invert(low));
  return duck::Value::INTERVAL(Plus(low, Multiplied(step, place - std::floor(place))));
}

void RunPercentile(duck::DataChunk& rows, duck::ExpressionState&, duck::Vector& result) {
  for (duck::idx_t row = 0; row < rows.size(); ++row) {
    const duck::Value sorted = rows.GetValue(0, row);
    const duck::Value fraction = rows.GetValue(1, row);
    result.SetValue(row, sorted.IsNull() || fraction.IsNull()
                             ? duck::Value(LogicalType::INTERVAL)
                             : Percentile(sorted, fraction.GetValue<double>()));
  }
  if (rows.AllConstant()) result.SetVectorType(duck::VectorType::CONSTANT_VECTOR);
}

}  // namespace

interval_t Multiplied(interval_t span, double factor) { return Scaled<false>(span, factor); }
interval_t Divided(interval_t span, double divisor) { return Scaled<true>(span, divisor); }

duck::AggregateFunction SumOfSpans() { return Totaller<false>(); }
duck::AggregateFunction MeanOfSpans() { return Totaller<true>(); }

void RegisterSpans(duck::ExtensionLoader& loader) {
  const LogicalType span = LogicalType::INTERVAL;
  duck::ScalarFunction percentile("__pg_percentile", {LogicalType::LIST(span), LogicalType::DOUBLE},
                                  span, RunPercentile);
  percentile.errors = duck::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
  loader.RegisterFunction(std::move(percentile));
}

}  // namespace lacuna::query::postgres
