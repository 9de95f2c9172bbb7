#include "query/inspect/bounds.h"

#include <array>
#include <cmath>
#include <type_traits>
#include <utility>

#include "duckdb/common/operator/comparison_operators.hpp"
#include "query/types/bound_values.h"
#include "query/types/file_types.h"

namespace lacuna::query {
namespace {

using duckdb::PhysicalType;
using format::Bounds;
using format::Int128;

constexpr size_t kSeenTextsMax = 512;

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
bool IsNan(const T& value) {
  if constexpr (std::is_floating_point_v<T>) return std::isnan(value);
  return false;
}

// It runs for every cell that is published, so the main loop keeps all its state in registers.
template <typename T>
Bounds BoundsOfValues(const duckdb::UnifiedVectorFormat& vector, size_t count,
                      int64_t units_per_step) {
  const T* values = duckdb::UnifiedVectorFormat::GetData<T>(vector);
  const auto counts = [&](size_t index) {
    return vector.validity.RowIsValid(index) && !IsNan(values[index]);
  };
  size_t first = 0;
  while (first < count && !counts(vector.sel->get_index(first))) ++first;
  T low = first < count ? values[vector.sel->get_index(first)] : T{};
  T high = low;
  // Text is dear to compare, and the rows of a dictionary share its entries.
  std::array<size_t, std::is_same_v<T, duckdb::string_t> ? kSeenTextsMax : 0> seen{};
  bool has_null = false;
  bool has_nan = false;
  for (size_t row = 0; row < count; ++row) {
    const size_t index = vector.sel->get_index(row);
    if (!vector.validity.RowIsValid(index)) {
      has_null = true;
      continue;
    }
    if constexpr (std::is_same_v<T, duckdb::string_t>) {
      if (std::exchange(seen[index % seen.size()], index + 1) == index + 1) continue;
    }
    // A NaN is neither lower nor higher.
    const T value = values[index];
    has_nan |= IsNan(value);
    low = value < low ? value : low;
    high = high < value ? value : high;
  }
  Bounds bounds = Bounds::NoRows();
  bounds.may_have_null = has_null;
  bounds.may_have_nan = has_nan;
  bounds.may_have_value = first < count;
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
