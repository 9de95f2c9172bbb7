// For code that only copies values, and so needs to know no more than their size.
#pragma once

#include <cstdint>

#include "query/duck.h"

namespace lacuna::query {

// Calls `use` with a zero of a C++ type as wide as the values of `type`, which is not nested.
auto WithWidthOf(const duck::LogicalType& type, const auto& use) {
  switch (duck::GetTypeIdSize(type.InternalType())) {
    case sizeof(uint8_t):
      return use(uint8_t{});
    case sizeof(uint16_t):
      return use(uint16_t{});
    case sizeof(uint32_t):
      return use(uint32_t{});
    case sizeof(uint64_t):
      return use(uint64_t{});
    default:
      return use(duck::hugeint_t{});
  }
}

}  // namespace lacuna::query
