#include "query/inspect/bounds.h"

#include <cmath>
#include <type_traits>

#include "duckdb/common/operator/comparison_operators.hpp"
#include "query/types/bound_values.h"
#include "query/types/file_types.h"

namespace lacuna::query {
namespace {

using duckdb::PhysicalType;
using format::Bounds;
using format::Int128;

template <typename T>
format::Value ToValue(const T& value, int64_t units_per_step) {
  if constexpr (std::is_same_v<T, duckdb::string_t>) {
    return value.GetString();
  } else if constexpr (std::is_floating_point_v<T>) {
    return static_cast<double>(value);
  } else if constexpr (std::is_same_v<T, duckdb::hugeint_t>) {
    return (Int128{value.upper} * (Int128{1} << 64)) + value.lower;
  } else {
    return Int128{value} * units_per_step;
  }
}

template <typename T>
Bounds BoundsOfValues(const duckdb::UnifiedVectorFormat& vector, size_t count,
                      int64_t units_per_step) {
  const T* values = duckdb::UnifiedVectorFormat::GetData<T>(vector);
  Bounds bounds = Bounds::NoRows();
  T low{};
  T high{};
  for (size_t row = 0; row < count; ++row) {
    const size_t index = vector.sel->get_index(row);
    if (!vector.validity.RowIsValid(index)) {
      bounds.may_have_null = true;
      continue;
    }
    const T& value = values[index];
    if constexpr (std::is_floating_point_v<T>) {
      if (std::isnan(value)) {
        bounds.may_have_nan = true;
        continue;
      }
    }
    if (!bounds.may_have_value || value < low) low = value;
    if (!bounds.may_have_value || high < value) high = value;
    bounds.may_have_value = true;
  }
  if (bounds.may_have_value) {
    bounds.min = ToValue(low, units_per_step);
    bounds.max = ToValue(high, units_per_step);
  }
  return bounds;
}

Bounds FlagsOnly(const duckdb::UnifiedVectorFormat& vector, size_t count) {
  Bounds bounds = Bounds::NoRows();
  for (size_t row = 0; row < count; ++row) {
    const bool valid = vector.validity.RowIsValid(vector.sel->get_index(row));
    (valid ? bounds.may_have_value : bounds.may_have_null) = true;
  }
  return bounds;
}

}  // namespace

Bounds BoundsOfVector(duckdb::Vector& values, size_t count) {
  duckdb::UnifiedVectorFormat vector;
  values.ToUnifiedFormat(count, vector);
  const duckdb::LogicalType& type = values.GetType();
  if (!HasBounds(type)) return FlagsOnly(vector, count);
  const int64_t units = ScaleOf(type);
  switch (type.InternalType()) {
    case PhysicalType::BOOL:
    case PhysicalType::UINT8:
      return BoundsOfValues<uint8_t>(vector, count, units);
    case PhysicalType::UINT16:
      return BoundsOfValues<uint16_t>(vector, count, units);
    case PhysicalType::UINT32:
      return BoundsOfValues<uint32_t>(vector, count, units);
    case PhysicalType::UINT64:
      return BoundsOfValues<uint64_t>(vector, count, units);
    case PhysicalType::INT8:
      return BoundsOfValues<int8_t>(vector, count, units);
    case PhysicalType::INT16:
      return BoundsOfValues<int16_t>(vector, count, units);
    case PhysicalType::INT32:
      return BoundsOfValues<int32_t>(vector, count, units);
    case PhysicalType::INT64:
      return BoundsOfValues<int64_t>(vector, count, units);
    case PhysicalType::INT128:
      return BoundsOfValues<duckdb::hugeint_t>(vector, count, units);
    case PhysicalType::FLOAT:
      return BoundsOfValues<float>(vector, count, units);
    case PhysicalType::DOUBLE:
      return BoundsOfValues<double>(vector, count, units);
    case PhysicalType::VARCHAR:
      return BoundsOfValues<duckdb::string_t>(vector, count, units);
    default:
      return FlagsOnly(vector, count);
  }
}

}  // namespace lacuna::query
