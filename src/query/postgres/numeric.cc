#include "query/postgres/numeric.h"

#include <algorithm>
#include <boost/multiprecision/cpp_int.hpp>
#include <cmath>
#include <format>
#include <utility>

#include "duckdb/common/exception/conversion_exception.hpp"
#include "duckdb/common/vector_operations/binary_executor.hpp"
#include "duckdb/common/vector_operations/unary_executor.hpp"
#include "duckdb/function/function_binder.hpp"
#include "format/bounds.h"
#include "query/postgres/spans.h"
#include "query/query_state.h"
#include "query/types/exact_numbers.h"
#include "query/types/file_types.h"
#include "query/types/time/parts.h"

namespace lacuna::query::postgres {
namespace {

using duck::hugeint_t;
using duck::LogicalType;
using duck::LogicalTypeId;
using exact::Abs;
using exact::DigitsOf;
using exact::Exact;
using exact::kDigitsMax;
using exact::kPowers;
using exact::Parse;
using format::Int128;
using Wide = boost::multiprecision::int512_t;
using Arguments = duck::vector<ExpressionPtr>;
using BindData = duck::unique_ptr<duck::FunctionData>;

// A value that has to be cut keeps at least this many significant digits.
constexpr int kDigitsKeptMin = 10;

Exact ExactOf(hugeint_t units, int scale) { return {UnitsOf(units), scale}; }

hugeint_t Stored(Int128 units) {
  return {static_cast<int64_t>(units >> 64), static_cast<uint64_t>(units)};
}

[[noreturn]] void DoesNotFit(int scale) {
  throw duck::OutOfRangeException(
      "a NUMERIC here has %d digits before its point and %d after it, which is too few for this "
      "value; cast to DOUBLE PRECISION",
      kDigitsMax - scale, scale);
}

struct Rounded {
  Int128 units;
  bool exact;
};

template <typename Integer>
std::pair<Integer, bool> DivideAndRound(const Integer& top, const Integer& bottom) {
  const Integer quotient = top / bottom;
  const Integer rest = top - quotient * bottom;
  return {rest >= bottom - rest ? Integer(quotient + 1) : quotient, rest == 0};
}

// a * b / c in units of `scale`, with halves away from zero.
Rounded Compute(Exact a, Exact b, Exact c, int scale) {
  constexpr int kShiftMax = 2 * kDigitsMax;
  if (a.units == 0 || b.units == 0) return {0, true};
  const int shift = scale - a.scale - b.scale + c.scale;
  if (shift > kShiftMax) DoesNotFit(scale);
  if (shift < -kShiftMax) return {0, false};
  const int up = std::max(shift, 0);
  const int down = std::max(-shift, 0);
  const int sign = ((a.units < 0) != (b.units < 0)) != (c.units < 0) ? -1 : 1;
  if (DigitsOf(a.units) + DigitsOf(b.units) + up <= kDigitsMax &&
      DigitsOf(c.units) + down <= kDigitsMax) {
    const auto [units, exact] = DivideAndRound<Int128>(Abs(a.units * b.units) * kPowers.at(up),
                                                       Abs(c.units) * kPowers.at(down));
    return {sign * units, exact};
  }
  const auto [units, exact] =
      DivideAndRound<Wide>(Wide(Abs(a.units)) * Wide(Abs(b.units)) * pow(Wide(10), up),
                           Wide(Abs(c.units)) * pow(Wide(10), down));
  if (units >= Wide(kPowers.back())) DoesNotFit(scale);
  return {sign * units.convert_to<Int128>(), exact};
}

Rounded Rescale(Exact number, int scale) { return Compute(number, {1}, {1}, scale); }

hugeint_t Significant(Rounded number, int scale) {
  if (!number.exact && DigitsOf(number.units) < kDigitsKeptMin) DoesNotFit(scale);
  return Stored(number.units);
}

Exact WithoutPadding(Exact number) {
  if (number.scale < kFreeScale) return number;
  while (number.scale > 0 && number.units % 10 == 0) number = {number.units / 10, number.scale - 1};
  return number;
}

// The place and the value of the first digit in base 10,000.
std::pair<int, Int128> LeadingGroup(Exact number) {
  if (number.units == 0) return {0, 0};
  const int exponent = DigitsOf(number.units) - 1 - number.scale;
  const int place = exponent >= 0 ? exponent / 4 : (exponent - 3) / 4;
  const int shift = number.scale + 4 * place;
  return {place, shift >= 0 ? Abs(number.units) / kPowers.at(shift)
                            : Abs(number.units) * kPowers.at(-shift)};
}

// Rounded where PostgreSQL rounds it, after 16 to 20 significant digits.
hugeint_t Quotient(Exact a, Exact b, int scale) {
  if (b.units == 0) throw duck::OutOfRangeException("division by zero");
  a = WithoutPadding(a);
  b = WithoutPadding(b);
  const auto [a_place, a_group] = LeadingGroup(a);
  const auto [b_place, b_group] = LeadingGroup(b);
  const int place = a_place - b_place - (a_group <= b_group ? 1 : 0);
  const int wanted = std::max({16 - 4 * place, a.scale, b.scale, 0});
  if (wanted >= scale) return Significant(Compute(a, {1}, b, scale), scale);
  return Stored(Rescale({Compute(a, {1}, b, wanted).units, wanted}, scale).units);
}

hugeint_t Product(Exact a, Exact b, int scale) {
  return Significant(Compute(a, b, {1}, scale), scale);
}

Exact MustParse(std::string_view text) {
  if (const auto number = Parse(text)) return *number;
  throw duck::ConversionException(
      "\"%s\" is not a NUMERIC of at most 38 digits; for NaN or infinity, use DOUBLE PRECISION",
      std::string(text.substr(0, 100)));
}

BindData BindPair(duck::ClientContext&, duck::ScalarFunction& function, Arguments& arguments) {
  function.arguments = {Widest(arguments[0]->return_type), Widest(arguments[1]->return_type)};
  function.return_type = LogicalType::DECIMAL(
      kDigitsMax,
      std::max({kFreeScale, ScaleOf(function.arguments[0]), ScaleOf(function.arguments[1])}));
  return nullptr;
}

template <hugeint_t (*Operation)(Exact, Exact, int)>
void RunPair(duck::DataChunk& rows, duck::ExpressionState&, duck::Vector& result) {
  const int left = ScaleOf(rows.data[0].GetType());
  const int right = ScaleOf(rows.data[1].GetType());
  const int scale = ScaleOf(result.GetType());
  duck::BinaryExecutor::Execute<hugeint_t, hugeint_t, hugeint_t>(
      rows.data[0], rows.data[1], result, rows.size(), [&](hugeint_t a, hugeint_t b) {
        return Operation(ExactOf(a, left), ExactOf(b, right), scale);
      });
}

BindData BindConversion(duck::ClientContext&, duck::ScalarFunction& function,
                        Arguments& arguments) {
  const LogicalType& source = arguments[0]->return_type;
  function.arguments[0] =
      source.IsFloating() || source.id() == LogicalTypeId::VARCHAR ? source : Widest(source);
  function.return_type = Widest(arguments[1]->return_type);
  return nullptr;
}

// Of a float, PostgreSQL takes the 15 or 6 digits that are sure.
void RunConversion(duck::DataChunk& rows, duck::ExpressionState&, duck::Vector& result) {
  const LogicalType& source = rows.data[0].GetType();
  const bool rounds = duck::Value::NotDistinctFrom(rows.GetValue(2, 0), duck::Value::BOOLEAN(true));
  const int scale = ScaleOf(result.GetType());
  const auto convert = [&]<typename Input>(Input, auto read) {
    duck::UnaryExecutor::Execute<Input, hugeint_t>(
        rows.data[0], result, rows.size(), [&](Input input) {
          const Rounded number = Rescale(read(input), scale);
          if (!rounds && !number.exact && !source.IsFloating()) DoesNotFit(scale);
          return rounds ? Stored(number.units) : Significant(number, scale);
        });
  };
  if (source.id() == LogicalTypeId::DOUBLE) {
    convert(double{}, [](double value) { return MustParse(std::format("{:.14e}", value)); });
  } else if (source.id() == LogicalTypeId::FLOAT) {
    convert(float{}, [](float value) { return MustParse(std::format("{:.5e}", value)); });
  } else if (source.id() == LogicalTypeId::VARCHAR) {
    convert(duck::string_t(""), [](duck::string_t text) { return MustParse(text.GetString()); });
  } else {
    convert(hugeint_t(0), [&](hugeint_t units) { return ExactOf(units, ScaleOf(source)); });
  }
}

struct Total {
  hugeint_t sum;
  int64_t count;
};

// With a result of int64_t it is a sum, and otherwise a mean.
struct Totalling {
  template <typename State>
  static void Initialize(State& total) {
    total = {0, 0};
  }
  template <typename Input, typename State, typename>
  static void Operation(State& total, const Input& input, duck::AggregateUnaryInput&) {
    total = {total.sum + hugeint_t(input), total.count + 1};
  }
  template <typename Input, typename State, typename>
  static void ConstantOperation(State& total, const Input& input, duck::AggregateUnaryInput&,
                                duck::idx_t count) {
    const auto times = static_cast<int64_t>(count);
    total = {total.sum + hugeint_t(input) * hugeint_t(times), total.count + times};
  }
  template <typename State, typename>
  static void Combine(const State& source, State& total, duck::AggregateInputData&) {
    total = {total.sum + source.sum, total.count + source.count};
  }
  template <typename Output, typename State>
  static void Finalize(State& total, Output& output, duck::AggregateFinalizeData& data) {
    if (total.count == 0) {
      data.ReturnNull();
    } else if constexpr (std::is_same_v<Output, int64_t>) {
      output = duck::Hugeint::Cast<int64_t>(total.sum);
    } else {
      output = Quotient(ExactOf(total.sum, data.input.bind_data->Cast<InputScale>().scale),
                        {total.count}, ScaleOf(data.result.GetType()));
    }
  }
  static bool IgnoreNull() { return true; }
};

template <typename Input, typename Output>
duck::AggregateFunction Totaller(const LogicalType& input, const LogicalType& output) {
  return duck::AggregateFunction::UnaryAggregate<Total, Input, Output, Totalling>(input, output);
}

struct FloatTotal {
  double sum;
  int64_t count;
  bool has_infinite_part;
};

// A total of finite floats must be finite.
template <bool kIsMean>
struct FloatTotalling {
  template <typename State>
  static void Initialize(State& total) {
    total = {0, 0, false};
  }
  static void Add(const FloatTotal& more, FloatTotal& total) {
    total = {total.sum + more.sum, total.count + more.count,
             total.has_infinite_part || more.has_infinite_part};
  }
  template <typename Input, typename State, typename>
  static void Operation(State& total, const Input& input, duck::AggregateUnaryInput&) {
    Add({input, 1, !std::isfinite(input)}, total);
  }
  template <typename Input, typename State, typename>
  static void ConstantOperation(State& total, const Input& input, duck::AggregateUnaryInput&,
                                duck::idx_t count) {
    Add({input * static_cast<double>(count), static_cast<int64_t>(count), !std::isfinite(input)},
        total);
  }
  template <typename State, typename>
  static void Combine(const State& source, State& total, duck::AggregateInputData&) {
    Add(source, total);
  }
  template <typename Output, typename State>
  static void Finalize(State& total, Output& output, duck::AggregateFinalizeData& data) {
    if (total.count == 0) return data.ReturnNull();
    if (!std::isfinite(total.sum) && !total.has_infinite_part)
      throw duck::OutOfRangeException("value out of range: overflow");
    output = kIsMean ? total.sum / static_cast<double>(total.count) : total.sum;
  }
  static bool IgnoreNull() { return true; }
};

template <bool kIsMean>
duck::AggregateFunction FloatTotaller() {
  return duck::AggregateFunction::UnaryAggregate<FloatTotal, double, double,
                                                 FloatTotalling<kIsMean>>(LogicalType::DOUBLE,
                                                                          LogicalType::DOUBLE);
}

BindData BindTotal(duck::ClientContext& context, duck::AggregateFunction& function,
                   Arguments& arguments) {
  const LogicalType input = arguments[0]->return_type;
  const std::string name = function.name;
  const bool is_sum = name == "__pg_sum";
  if (is_sum && input == LogicalType::FLOAT) {
    throw duck::NotImplementedException(
        "PostgreSQL would round each step of a sum of REALs; write sum(x::float8)");
  }
  if (is_sum && IsInteger(input) && input != LogicalType::BIGINT &&
      input != LogicalType::UINTEGER) {
    function = Totaller<int32_t, int64_t>(LogicalType::INTEGER, LogicalType::BIGINT);
  } else if (!is_sum && (IsInteger(input) || IsNumeric(input))) {
    function = Totaller<hugeint_t, hugeint_t>(
        Widest(input), LogicalType::DECIMAL(kDigitsMax, std::max(kFreeScale, ScaleOf(input))));
  } else if (input == LogicalType::INTERVAL) {
    function = is_sum ? SumOfSpans() : MeanOfSpans();
  } else if (input == LogicalType::DOUBLE) {
    function = is_sum ? FloatTotaller<false>() : FloatTotaller<true>();
  } else {
    return BindEngineAggregate(context, is_sum ? "sum" : "avg", function, arguments);
  }
  function.name = name;
  if (!input.IsFloating())
    function.order_dependent = duck::AggregateOrderDependent::NOT_ORDER_DEPENDENT;
  return duck::make_uniq<InputScale>(ScaleOf(input));
}

}  // namespace

LogicalType Widest(const LogicalType& type) {
  return LogicalType::DECIMAL(kDigitsMax, ScaleOf(type));
}

BindData BindEngineAggregate(duck::ClientContext& context, const std::string& name,
                             duck::AggregateFunction& function, Arguments& arguments) {
  auto& own = AggregatesNamed(*context.db, name);
  duck::ErrorData error;
  const auto index = duck::FunctionBinder(context).BindFunction(
      own.name, own, duck::vector<LogicalType>{arguments[0]->return_type}, error);
  if (!index.IsValid()) error.Throw();
  function = own.GetFunctionByOffset(index.GetIndex());
  return function.bind != nullptr ? function.bind(context, function, arguments) : nullptr;
}

LogicalType FreeNumeric() { return LogicalType::DECIMAL(kDigitsMax, kFreeScale); }

bool IsNumeric(const LogicalType& type) {
  return type.id() == LogicalTypeId::DECIMAL || type.id() == LogicalTypeId::HUGEINT ||
         type.id() == LogicalTypeId::UBIGINT;
}

bool IsInteger(const LogicalType& type) { return type.IsIntegral() && !IsNumeric(type); }

uint8_t ScaleOf(const LogicalType& type) {
  return type.id() == LogicalTypeId::DECIMAL ? duck::DecimalType::GetScale(type) : 0;
}

void RegisterNumeric(duck::ExtensionLoader& loader) {
  const LogicalType any = LogicalType::ANY;
  const auto add = [&](duck::ScalarFunction function) {
    function.errors = duck::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
    function.null_handling = duck::FunctionNullHandling::SPECIAL_HANDLING;
    loader.RegisterFunction(std::move(function));
  };
  add({"__pg_quotient", {any, any}, any, RunPair<Quotient>, BindPair});
  add({"__pg_product", {any, any}, any, RunPair<Product>, BindPair});
  add({"__pg_numeric", {any, any, LogicalType::BOOLEAN}, any, RunConversion, BindConversion});
  for (const char* name : {"__pg_sum", "__pg_avg"}) {
    auto function = Totaller<int32_t, int64_t>(any, any);
    function.name = name;
    function.bind = BindTotal;
    loader.RegisterFunction(std::move(function));
  }
}

}  // namespace lacuna::query::postgres
