#include "query/types/bound_values.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "query/types/file_types.h"
#include "query/types/integer_types.h"

namespace lacuna::query {
namespace {

using duck::LogicalTypeId;
using duck::PhysicalType;
using format::Int128;

template <typename T>
const T& At(const duck::UnifiedVectorFormat& data, size_t index) {
  return reinterpret_cast<const T*>(data.data)[index];
}

std::optional<format::Value> UnlessNan(double number) {
  if (std::isnan(number)) return std::nullopt;
  return number;
}

template <typename T>
duck::Value MakeValue(const duck::LogicalType& type, T raw) {
  return duck::Vector(type, reinterpret_cast<duck::data_ptr_t>(&raw)).GetValue(0);
}

duck::Value FloatAtEnd(double bound, End end) {
  constexpr float kInfinity = std::numeric_limits<float>::infinity();
  const float outwards = end == End::kMin ? -kInfinity : kInfinity;
  if (std::abs(bound) > std::numeric_limits<float>::max()) return duck::Value::FLOAT(outwards);
  const auto rounded = static_cast<float>(bound);
  return duck::Value::FLOAT(rounded == bound ? rounded : std::nextafter(rounded, outwards));
}

// DuckDB compares intervals field by field, after carrying 24 hours into a day and 30 days into a
// month. That is the order of their lengths, unless the fields differ in sign.
std::optional<format::Value> LengthOf(const duck::interval_t& interval) {
  const auto [least, most] =
      std::minmax<int64_t>({interval.months, interval.days, interval.micros});
  if (least < 0 && most > 0) return std::nullopt;
  const Int128 days = (Int128{interval.months} * duck::Interval::DAYS_PER_MONTH) + interval.days;
  return ((days * duck::Interval::MICROS_PER_DAY) + interval.micros) * kNanosPerMicro;
}

std::optional<duck::Value> IntervalOf(Int128 nanos) {
  const Int128 micros = nanos / kNanosPerMicro;
  if (micros != static_cast<int64_t>(micros)) return std::nullopt;
  return duck::Value::INTERVAL(duck::Interval::FromMicro(static_cast<int64_t>(micros)));
}

}  // namespace

int64_t ScaleOf(const duck::LogicalType& type) {
  const bool micros = type.id() == LogicalTypeId::TIME || type.id() == LogicalTypeId::TIMESTAMP ||
                      type.id() == LogicalTypeId::TIMESTAMP_TZ;
  return micros ? kNanosPerMicro : 1;
}

bool IsOrdered(const duck::LogicalType& type) {
  return HasBounds(type) || type.id() == LogicalTypeId::HUGEINT;
}

std::optional<format::Value> BoundAt(const duck::LogicalType& type,
                                     const duck::UnifiedVectorFormat& data, size_t index) {
  switch (type.InternalType()) {
    case PhysicalType::FLOAT:
      return UnlessNan(At<float>(data, index));
    case PhysicalType::DOUBLE:
      return UnlessNan(At<double>(data, index));
    case PhysicalType::VARCHAR:
      return At<duck::string_t>(data, index).GetString();
    case PhysicalType::INT128: {
      const auto& number = At<duck::hugeint_t>(data, index);
      return (Int128{number.upper} << 64) | number.lower;
    }
    default:
      return ScaleOf(type) * WithIntegerType(type.InternalType(), [&]<typename T>(T) {
               return Int128{At<T>(data, index)};
             });
  }
}

format::Bounds BoundsOfValue(const duck::Value& value) {
  if (value.IsNull()) return format::Bounds::AllNull();
  if (value.type().id() == LogicalTypeId::INTERVAL) {
    const auto length = LengthOf(duck::IntervalValue::Get(value));
    return {length, length, false, false, true};
  }
  if (!IsOrdered(value.type())) return {.may_have_null = false, .may_have_nan = false};
  duck::Vector vector(value);
  duck::UnifiedVectorFormat data;
  vector.ToUnifiedFormat(1, data);
  const auto bound = BoundAt(value.type(), data, 0);
  return {bound, bound, false, !bound.has_value(), bound.has_value()};
}

std::optional<duck::Value> ValueAtEnd(const duck::LogicalType& type, const format::Value& bound,
                                      End end) {
  if (type.id() == LogicalTypeId::INTERVAL) return IntervalOf(std::get<Int128>(bound));
  if (!IsOrdered(type) || std::holds_alternative<std::string>(bound)) return std::nullopt;
  if (const double* number = std::get_if<double>(&bound)) {
    return type.id() == LogicalTypeId::FLOAT ? FloatAtEnd(*number, end)
                                             : duck::Value::DOUBLE(*number);
  }
  // The values between two bounds are whole units, so rounding towards zero loses none of them.
  const Int128 units = std::get<Int128>(bound) / ScaleOf(type);
  if (type.InternalType() == PhysicalType::INT128) {
    return MakeValue(
        type, duck::hugeint_t(static_cast<int64_t>(units >> 64), static_cast<uint64_t>(units)));
  }
  return WithIntegerType(type.InternalType(), [&]<typename T>(T) -> std::optional<duck::Value> {
    if (units < std::numeric_limits<T>::min() || units > std::numeric_limits<T>::max()) {
      return std::nullopt;
    }
    return MakeValue(type, static_cast<T>(units));
  });
}

}  // namespace lacuna::query
