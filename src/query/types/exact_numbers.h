// Numbers as whole units and a scale, as far as the engine's decimals of 38 digits reach.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "duckdb/common/types.hpp"
#include "format/bounds.h"
#include "query/duck.h"

namespace lacuna::query::exact {

inline constexpr int kDigitsMax = 38;

inline constexpr std::array<format::Int128, kDigitsMax + 1> kPowers = [] {
  std::array<format::Int128, kDigitsMax + 1> powers{1};
  for (size_t i = 1; i < powers.size(); ++i) powers[i] = powers[i - 1] * 10;
  return powers;
}();

struct Exact {
  format::Int128 units = 0;
  int scale = 0;  // of any sign and size
};

inline format::Int128 Abs(format::Int128 units) { return units < 0 ? -units : units; }
int DigitsOf(format::Int128 units);

// Empty if `text` is no number, or is too long.
std::optional<Exact> Parse(std::string_view text);

// The narrowest decimal that holds all of these exactly. Empty if one is no number, or is too long.
std::optional<duck::LogicalType> ExactType(std::span<const std::string> numbers);

}  // namespace lacuna::query::exact
