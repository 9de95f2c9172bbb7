#include "query/types/nano_casts.h"

#include <format>
#include <string_view>
#include <utility>

#include "duckdb/common/exception/conversion_exception.hpp"
#include "duckdb/common/vector_operations/binary_executor.hpp"
#include "duckdb/common/vector_operations/unary_executor.hpp"
#include "duckdb/function/cast/cast_function_set.hpp"
#include "query/types/file_types.h"
#include "query/types/nano_digits.h"
#include "query/types/zone_shifts.h"

namespace lacuna::query {
namespace {

using duck::BinaryExecutor;
using duck::idx_t;
using duck::LogicalType;
using duck::LogicalTypeId;
using duck::Vector;

constexpr int64_t kAboveAnyType = 100;  // the cost of an implicit cast
constexpr size_t kMicroDigits = 6;
constexpr size_t kNanoDigits = 9;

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

void RegisterTimestampCasts(duck::ExtensionLoader& loader) {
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

}  // namespace

void RegisterNanoCasts(duck::ExtensionLoader& loader) {
  RegisterTimestampCasts(loader);
  RegisterTimeCasts(loader);
}

}  // namespace lacuna::query
