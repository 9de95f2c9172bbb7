#include "query/order/ordinals.h"

#include <bit>
#include <cmath>
#include <limits>
#include <type_traits>

#include "query/types/bound_values.h"
#include "query/types/integer_types.h"

namespace lacuna::query {
namespace {

template <typename T>
int64_t OrdinalOf(T value) {
  constexpr int64_t kHighest = std::numeric_limits<int64_t>::max();
  if constexpr (std::is_floating_point_v<T>) {
    if (std::isnan(value)) return kHighest;
    const auto bits = std::bit_cast<int64_t>(static_cast<double>(value));
    return bits < 0 ? -(bits & kHighest) : bits;
  } else if constexpr (std::is_same_v<T, uint64_t>) {
    return static_cast<int64_t>(value) ^ ~kHighest;
  } else {
    return value;
  }
}

}  // namespace

bool HasOrdinals(const duck::LogicalType& type) {
  return IsOrdered(type) && duck::GetTypeIdSize(type.InternalType()) <= sizeof(int64_t);
}

bool SortsAsBytes(const duck::LogicalType& type) {
  return type.id() == duck::LogicalTypeId::BLOB || (type.id() == duck::LogicalTypeId::VARCHAR &&
                                                    duck::StringType::GetCollation(type).empty());
}

void ToOrdinals(const duck::UnifiedVectorFormat& values, const duck::LogicalType& type,
                size_t count, bool descending, int64_t* out) {
  const int64_t flip = descending ? -1 : 0;
  const duck::sel_t* places = values.sel->data();
  const auto convert = [=, &values]<typename T>(T) {
    const auto* data = reinterpret_cast<const T*>(values.data);
    if (places == nullptr) {
      for (size_t row = 0; row < count; ++row) out[row] = OrdinalOf(data[row]) ^ flip;
    } else {
      for (size_t row = 0; row < count; ++row) out[row] = OrdinalOf(data[places[row]]) ^ flip;
    }
  };
  switch (type.InternalType()) {
    case duck::PhysicalType::FLOAT:
      return convert(float{});
    case duck::PhysicalType::DOUBLE:
      return convert(double{});
    default:
      return WithIntegerType(type.InternalType(), convert);
  }
}

}  // namespace lacuna::query
