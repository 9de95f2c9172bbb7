// From a DuckDB type to the C++ integer that holds its values.
#pragma once

#include <cstdint>

#include "base/result.h"
#include "query/duck.h"

namespace lacuna::query {

// Calls `use` with a zero of the C++ type that holds an integer of at most 64 bits.
template <typename Use>
auto WithIntegerType(duck::PhysicalType type, const Use& use) {
  switch (type) {
    case duck::PhysicalType::INT8:
      return use(int8_t{});
    case duck::PhysicalType::INT16:
      return use(int16_t{});
    case duck::PhysicalType::INT32:
      return use(int32_t{});
    case duck::PhysicalType::INT64:
      return use(int64_t{});
    case duck::PhysicalType::BOOL:
    case duck::PhysicalType::UINT8:
      return use(uint8_t{});
    case duck::PhysicalType::UINT16:
      return use(uint16_t{});
    case duck::PhysicalType::UINT32:
      return use(uint32_t{});
    default:
      LACUNA_CHECK(type == duck::PhysicalType::UINT64);
      return use(uint64_t{});
  }
}

}  // namespace lacuna::query
