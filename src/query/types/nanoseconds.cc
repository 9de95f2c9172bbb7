#include "query/types/nanoseconds.h"

#include <array>
#include <format>
#include <limits>
#include <string_view>
#include <utility>

#include "duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp"
#include "duckdb/common/exception/conversion_exception.hpp"
#include "duckdb/common/type_visitor.hpp"
#include "duckdb/common/vector_operations/binary_executor.hpp"
#include "duckdb/common/vector_operations/unary_executor.hpp"
#include "duckdb/function/cast/cast_function_set.hpp"
#include "duckdb/main/extension/extension_loader.hpp"
#include "duckdb/planner/expression/bound_cast_expression.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "duckdb/planner/logical_operator_visitor.hpp"
#include "query/types/bound_values.h"
#include "query/types/expressions.h"
#include "query/types/file_types.h"
#include "query/types/zone_shifts.h"

namespace lacuna::query {
namespace {

using duck::BinaryExecutor;
using duck::idx_t;
using duck::LogicalType;
using duck::LogicalTypeId;
using duck::Vector;

// Every timestamp type uses this, and its negation, for infinity.
constexpr int64_t kInfinity = std::numeric_limits<int64_t>::max();
constexpr int64_t kMinuteNanos = 60'000'000'000;
constexpr int64_t kAboveAnyType = 100;  // the cost of an implicit cast
constexpr size_t kMicroDigits = 6;
constexpr size_t kNanoDigits = 9;

bool IsInfinite(int64_t time) { return time == kInfinity || time == -kInfinity; }

int64_t FloorMod(int64_t number, int64_t period) { return ((number % period) + period) % period; }

int64_t LastDigits(int64_t nanos) {
  return IsInfinite(nanos) ? 0 : FloorMod(nanos, kNanosPerMicro);
}

int64_t FloorToMicros(int64_t nanos) {
  if (IsInfinite(nanos)) return nanos;
  return (nanos / kNanosPerMicro) - (nanos % kNanosPerMicro < 0 ? 1 : 0);
}

// Outside the years 1677 to 2262 the result is infinite, so `ts < DATE '9999-12-31'` is true.
int64_t JoinDigits(int64_t micros, int64_t digits) {
  const format::Int128 nanos = (format::Int128{micros} * kNanosPerMicro) + digits;
  return static_cast<int64_t>(std::clamp<format::Int128>(nanos, -kInfinity, kInfinity));
}

// The seventh to ninth digits of the fraction in a timestamp's text.
int64_t LastDigitsOfText(std::string_view text) {
  const size_t point = text.find('.');
  if (point == std::string_view::npos) return 0;
  std::string_view fraction = text.substr(point + 1);
  fraction = fraction.substr(0, fraction.find_first_not_of("0123456789"));
  int64_t digits = 0;
  for (size_t i = kMicroDigits; i < kNanoDigits; ++i) {
    digits = (digits * 10) + (i < fraction.size() ? fraction[i] - '0' : 0);
  }
  return digits;
}

// `text` is "YYYY-MM-DD hh:mm:ss", then perhaps a fraction, then perhaps an offset.
std::string WithLastDigits(std::string_view text, int64_t digits) {
  constexpr size_t kSecondsEnd = 19;
  const size_t end = std::min(text.find_first_not_of(".0123456789", kSecondsEnd), text.size());
  const std::string_view micros =
      end > kSecondsEnd ? text.substr(kSecondsEnd + 1, end - kSecondsEnd - 1) : "";
  std::string fraction = std::format("{:0<6}{:03}", micros, digits);
  fraction.erase(fraction.find_last_not_of('0') + 1);
  return std::format("{}.{}{}", text.substr(0, kSecondsEnd), fraction, text.substr(end));
}

bool IsNanos(const LogicalType& type) {
  return type.id() == LogicalTypeId::TIMESTAMP_NS || type.id() == LogicalTypeId::TIME_NS;
}

// The type that holds the microseconds of `type`, or `type` if it is not of nanoseconds.
LogicalType MicroType(const LogicalType& type) {
  if (!IsNanos(type)) return type;
  if (type.id() == LogicalTypeId::TIME_NS) return LogicalType::TIME;
  return type == ZonedNanosType() ? LogicalType::TIMESTAMP_TZ : LogicalType::TIMESTAMP;
}

const LogicalType& NanoType(const LogicalType& micros) {
  if (micros.id() == LogicalTypeId::TIME) return TimeNanosType();
  return micros.id() == LogicalTypeId::TIMESTAMP_TZ ? ZonedNanosType() : LocalNanosType();
}

void JoinVectors(Vector& micros, Vector& nanos, Vector& result, idx_t count) {
  BinaryExecutor::Execute<int64_t, int64_t, int64_t>(
      micros, nanos, result, count,
      [](int64_t time, int64_t original) { return JoinDigits(time, LastDigits(original)); });
}

// `converted` is `source` as MicroType(result), less its last digits.
void RestoreDigits(Vector& source, Vector& converted, Vector& result, idx_t count) {
  if (!IsNanos(result.GetType())) {
    BinaryExecutor::Execute<duck::string_t, int64_t, duck::string_t>(
        converted, source, result, count, [&](duck::string_t text, int64_t nanos) {
          const int64_t digits = LastDigits(nanos);
          if (digits == 0) return duck::StringVector::AddString(result, text);
          return duck::StringVector::AddString(result, WithLastDigits(text.GetString(), digits));
        });
  } else if (IsNanos(source.GetType())) {
    JoinVectors(converted, source, result, count);
  } else if (source.GetType().id() == LogicalTypeId::VARCHAR) {
    BinaryExecutor::Execute<int64_t, duck::string_t, int64_t>(
        converted, source, result, count, [](int64_t micros, const duck::string_t& text) {
          return JoinDigits(micros, LastDigitsOfText({text.GetData(), text.GetSize()}));
        });
  } else {
    duck::UnaryExecutor::Execute<int64_t, int64_t>(
        converted, result, count, [](int64_t micros) { return JoinDigits(micros, 0); });
  }
}

struct MicroCast : duck::BoundCastData {
  explicit MicroCast(duck::BoundCastInfo cast) : inner(std::move(cast)) {}
  duck::unique_ptr<BoundCastData> Copy() const override {
    return duck::make_uniq<MicroCast>(inner.Copy());
  }
  duck::BoundCastInfo inner;
};

bool CastThroughMicros(Vector& source, Vector& result, idx_t count,
                       duck::CastParameters& parameters) {
  const duck::BoundCastInfo& inner = parameters.cast_data->Cast<MicroCast>().inner;
  duck::CastParameters inner_parameters(parameters, inner.cast_data.get(), nullptr);
  Vector micros(MicroType(source.GetType()), count);
  if (IsNanos(source.GetType())) {
    duck::UnaryExecutor::Execute<int64_t, int64_t>(source, micros, count, FloorToMicros);
  } else {
    micros.Reference(source);
  }
  if (!IsNanos(result.GetType()) && result.GetType().id() != LogicalTypeId::VARCHAR) {
    return inner.function(micros, result, count, inner_parameters);
  }
  Vector converted(MicroType(result.GetType()), count);
  const bool all_converted = inner.function(micros, converted, count, inner_parameters);
  RestoreDigits(source, converted, result, count);
  return all_converted;
}

duck::BoundCastInfo BindCast(duck::BindCastInput& input, const LogicalType& source,
                             const LogicalType& target) {
  if (IsNanos(source) && IsNanos(target) && MicroType(source) == MicroType(target)) {
    return duck::DefaultCasts::ReinterpretCast;
  }
  return {CastThroughMicros,
          duck::make_uniq<MicroCast>(input.GetCastFunction(MicroType(source), MicroType(target)))};
}

// A function without its own version for nanoseconds gets the cheapest of these.
int64_t ImplicitCost(const LogicalType& from, const LogicalType& to) {
  if (to == MicroType(from)) return kAboveAnyType + 1;
  if (from == TimeNanosType() && to == LogicalType::TIME_NS) return kAboveAnyType;
  if (from != LocalNanosType()) return -1;
  if (to == LogicalType::TIMESTAMP_NS) return kAboveAnyType;
  return to == LogicalType::TIMESTAMP_TZ ? kAboveAnyType + 2 : -1;
}

// The wall clock of a zoned timestamp. DuckDB's own cast would give the time in UTC.
bool CastZonedToTime(Vector& source, Vector& result, idx_t count,
                     duck::CastParameters& parameters) {
  Vector local(LocalNanosType(), count);
  const bool all_converted = CastThroughMicros(source, local, count, parameters);
  duck::UnaryExecutor::Execute<int64_t, int64_t>(local, result, count, [](int64_t nanos) {
    if (IsInfinite(nanos)) throw duck::ConversionException("Infinity has no time of day");
    return FloorMod(nanos, kDayNanos);
  });
  return all_converted;
}

duck::BoundCastInfo BindZonedToTime(duck::BindCastInput& input, const LogicalType& source,
                                    const LogicalType& /*target*/) {
  duck::BoundCastInfo cast = BindCast(input, source, LocalNanosType());
  cast.function = CastZonedToTime;
  return cast;
}

void RegisterTimeCasts(duck::ExtensionLoader& loader) {
  for (const LogicalType other : {LogicalType::TIME_NS, LogicalType::TIME, LogicalType::TIME_TZ}) {
    loader.RegisterCastFunction(TimeNanosType(), other, BindCast,
                                ImplicitCost(TimeNanosType(), other));
    loader.RegisterCastFunction(other, TimeNanosType(), BindCast);
  }
  loader.RegisterCastFunction(LogicalType::TIME, LogicalType::TIME_NS, BindCast);
  loader.RegisterCastFunction(ZonedNanosType(), LogicalType::TIME_NS, BindZonedToTime);
  loader.RegisterCastFunction(ZonedNanosType(), TimeNanosType(), BindZonedToTime);
}

void RegisterCasts(duck::ExtensionLoader& loader) {
  for (const LogicalType& nanos : {LocalNanosType(), ZonedNanosType()}) {
    for (const LogicalTypeId other :
         {LogicalTypeId::VARCHAR, LogicalTypeId::DATE, LogicalTypeId::TIMESTAMP_SEC,
          LogicalTypeId::TIMESTAMP_MS, LogicalTypeId::TIMESTAMP, LogicalTypeId::TIMESTAMP_TZ,
          LogicalTypeId::TIMESTAMP_NS}) {
      loader.RegisterCastFunction(nanos, other, BindCast, ImplicitCost(nanos, other));
      loader.RegisterCastFunction(other, nanos, BindCast);
    }
    loader.RegisterCastFunction(nanos, LogicalType::TIME, BindCast);
    loader.RegisterCastFunction(nanos, LogicalType::TIME_TZ, BindCast);
  }
  loader.RegisterCastFunction(LocalNanosType(), ZonedNanosType(), BindCast);
  loader.RegisterCastFunction(ZonedNanosType(), LocalNanosType(), BindCast);
}

duck::ScalarFunction WithNanos(const LogicalType& result, const LogicalType& original) {
  return {kWithNanosFunction,
          {MicroType(result), original},
          result,
          [](duck::DataChunk& arguments, duck::ExpressionState&, Vector& out) {
            JoinVectors(arguments.data[0], arguments.data[1], out, arguments.size());
          }};
}

ExpressionPtr CastTo(duck::ClientContext& context, const duck::Expression& time,
                     const LogicalType& type) {
  return duck::BoundCastExpression::AddCastToType(context, time.Copy(), type);
}

// Only local nanoseconds can print %n, and only zoned microseconds %z, so each prints its pieces.
ExpressionPtr FormatZoned(duck::ClientContext& context, const duck::Expression& time,
                          const std::string& format) {
  const auto print = [&](const LogicalType& type, const std::string& piece) {
    if (piece.empty()) return Constant(duck::Value(piece));
    return Call(context, "strftime", CastTo(context, time, type), Constant(duck::Value(piece)));
  };
  size_t at = format.find('%');
  while (at != std::string::npos && format.compare(at, 2, "%n") != 0) at = format.find('%', at + 2);
  if (at == std::string::npos) return print(LogicalType::TIMESTAMP_TZ, format);
  ExpressionPtr head = Call(context, "||", print(LogicalType::TIMESTAMP_TZ, format.substr(0, at)),
                            print(LogicalType::TIMESTAMP_NS, "%n"));
  return Call(context, "||", std::move(head), FormatZoned(context, time, format.substr(at + 2)));
}

// A replacement uses its argument twice, and a subquery can't be copied. Such a call stays as it is
// until the planner has made the subquery a column, and ExpandNanosecondCalls comes back to it.
bool MustWait(const duck::FunctionBindExpressionInput& input) {
  return std::ranges::any_of(input.children, [](const auto& one) { return one->HasSubquery(); });
}

class WaitingCalls : public duck::LogicalOperatorVisitor {
 public:
  explicit WaitingCalls(duck::ClientContext& context) : context_(context) {}

 protected:
  ExpressionPtr VisitReplace(duck::BoundFunctionExpression& call, ExpressionPtr*) override {
    if (call.function.function || call.function.bind_expression == nullptr) return nullptr;
    VisitExpressionChildren(call);
    duck::FunctionBindExpressionInput input(context_, nullptr, call.children);
    return call.function.bind_expression(input);
  }

  // DuckDB has no such cast for a type under an alias, and would give the bare text.
  ExpressionPtr VisitReplace(duck::BoundCastExpression& cast, ExpressionPtr*) override {
    if (!cast.return_type.IsJSONType() ||
        !duck::TypeVisitor::Contains(cast.child->return_type, IsNanos)) {
      return nullptr;
    }
    VisitExpressionChildren(cast);
    return Call(context_, "to_json", std::move(cast.child));
  }

 private:
  duck::ClientContext& context_;
};

ExpressionPtr BindStrftime(duck::FunctionBindExpressionInput& input) {
  const auto format = ConstantValue(input.context, *input.children[1]);
  if (!format) throw duck::BinderException("strftime's format must be a constant");
  if (format->IsNull()) return Constant(duck::Value(LogicalType::VARCHAR));
  if (MustWait(input)) return nullptr;
  return FormatZoned(input.context, *input.children[0], duck::StringValue::Get(*format));
}

// Replaces a call that has one argument of nanoseconds with the same call on microseconds.
ExpressionPtr CallThroughMicros(const std::string& name, duck::FunctionBindExpressionInput& input) {
  if (MustWait(input)) return nullptr;
  ExpressionPtr& time = input.children[IsNanos(input.children[0]->return_type) ? 0 : 1];
  ExpressionPtr original = time->Copy();
  time = CastTo(input.context, *original, MicroType(original->return_type));
  duck::vector<ExpressionPtr> arguments;
  arguments.push_back(
      Call(input.context, name, std::move(input.children[0]), std::move(input.children[1])));
  const LogicalType& type = NanoType(arguments[0]->return_type);
  duck::ScalarFunction join = WithNanos(type, original->return_type);
  arguments.push_back(std::move(original));
  return duck::make_uniq<duck::BoundFunctionExpression>(type, std::move(join), std::move(arguments),
                                                        nullptr);
}

void AddOverload(duck::ExtensionLoader& loader, const std::string& name,
                 duck::vector<LogicalType> arguments, const LogicalType& result,
                 duck::function_bind_expression_t replace) {
  duck::ScalarFunction function(name, std::move(arguments), result, nullptr);
  function.bind_expression = replace;
  loader.AddFunctionOverload(std::move(function));
}

// A field that is the same in every time zone: the nanoseconds within a period, or since 1970.
template <int64_t kPeriodNanos>
duck::ScalarFunction ZonedField(const char* name) {
  const auto field = [](duck::DataChunk& arguments, duck::ExpressionState&, Vector& out) {
    duck::UnaryExecutor::ExecuteWithNulls<int64_t, int64_t>(
        arguments.data[0], out, arguments.size(),
        [](int64_t nanos, duck::ValidityMask& valid, idx_t row) {
          if (IsInfinite(nanos)) valid.SetInvalid(row);
          return kPeriodNanos == 1 ? nanos : FloorMod(nanos, kPeriodNanos);
        });
  };
  return {name, {ZonedNanosType()}, LogicalType::BIGINT, field};
}

struct OriginalBind : duck::ScalarFunctionInfo {
  explicit OriginalBind(duck::bind_scalar_function_t function) : bind(function) {}
  duck::bind_scalar_function_t bind;
};

duck::unique_ptr<duck::FunctionData> BindWithZonedAsText(duck::ClientContext& context,
                                                         duck::ScalarFunction& function,
                                                         duck::vector<ExpressionPtr>& arguments) {
  const auto is_zoned = [](const LogicalType& type) { return type == ZonedNanosType(); };
  for (ExpressionPtr& argument : arguments) {
    if (!duck::TypeVisitor::Contains(argument->return_type, is_zoned)) continue;
    const LogicalType text =
        duck::TypeVisitor::VisitReplace(argument->return_type, [&](const LogicalType& type) {
          return is_zoned(type) ? LogicalType(LogicalType::VARCHAR) : type;
        });
    argument = duck::BoundCastExpression::AddCastToType(context, std::move(argument), text);
  }
  return function.function_info->Cast<OriginalBind>().bind(context, function, arguments);
}

// These go by a type's id, and would write zoned nanoseconds as local ones.
void KeepOffsetsInJson(duck::ExtensionLoader& loader) {
  for (const char* name :
       {"to_json", "json_quote", "json_array", "json_object", "array_to_json", "row_to_json"}) {
    for (auto& function : loader.GetFunction(name).functions.functions) {
      function.function_info = duck::make_shared_ptr<OriginalBind>(function.bind);
      function.bind = BindWithZonedAsText;
    }
  }
}

void RegisterFunctions(duck::ExtensionLoader& loader) {
  using Input = duck::FunctionBindExpressionInput;
  const auto plus = [](Input& input) { return CallThroughMicros("+", input); };
  const auto minus = [](Input& input) { return CallThroughMicros("-", input); };
  const auto in_zone = [](Input& input) { return CallThroughMicros("timezone", input); };
  const std::array types = {LocalNanosType(), ZonedNanosType(), TimeNanosType()};
  duck::ScalarFunctionSet joins(kWithNanosFunction);
  for (const LogicalType& nanos : types) {
    AddOverload(loader, "+", {nanos, LogicalType::INTERVAL}, nanos, plus);
    AddOverload(loader, "+", {LogicalType::INTERVAL, nanos}, nanos, plus);
    AddOverload(loader, "-", {nanos, LogicalType::INTERVAL}, nanos, minus);
    for (const LogicalType& original : types) joins.AddFunction(WithNanos(nanos, original));
  }
  AddOverload(loader, "timezone", {LogicalType::VARCHAR, types[0]}, types[1], in_zone);
  AddOverload(loader, "timezone", {LogicalType::VARCHAR, types[1]}, types[0], in_zone);
  loader.RegisterFunction(std::move(joins));
  AddOverload(loader, "strftime", {ZonedNanosType(), LogicalType::VARCHAR}, LogicalType::VARCHAR,
              BindStrftime);
  loader.AddFunctionOverload(ZonedField<1>("epoch_ns"));
  loader.AddFunctionOverload(ZonedField<kMinuteNanos>("nanosecond"));
}

}  // namespace

void ExpandNanosecondCalls(duck::ClientContext& context, duck::LogicalOperator& plan) {
  WaitingCalls(context).VisitOperator(plan);
}

void RegisterNanoseconds(duck::DatabaseInstance& database) {
  duck::ExtensionLoader loader(database, "lacuna");
  loader.RegisterType(ZonedNanosType().GetAlias(), ZonedNanosType());
  RegisterCasts(loader);
  RegisterTimeCasts(loader);
  KeepOffsetsInJson(loader);
  RegisterFunctions(loader);
}

}  // namespace lacuna::query
