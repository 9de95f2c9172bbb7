#include "query/types/exact_numbers.h"

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <utility>

namespace lacuna::query::exact {

using duck::LogicalType;
using format::Int128;

int DigitsOf(Int128 units) {
  return static_cast<int>(std::ranges::upper_bound(kPowers, Abs(units)) - kPowers.begin());
}

std::optional<Exact> Parse(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t\r\n"), text.size()));
  text = text.substr(0, text.find_last_not_of(" \t\r\n") + 1);
  const int sign = text.starts_with('-') ? -1 : 1;
  if (text.starts_with('-') || text.starts_with('+')) text.remove_prefix(1);
  Exact number;
  bool has_digit = false;
  bool has_point = false;
  for (; !text.empty() && text[0] != 'e' && text[0] != 'E'; text.remove_prefix(1)) {
    if (text[0] == '.' && !std::exchange(has_point, true)) continue;
    if (text[0] < '0' || text[0] > '9' || DigitsOf(number.units) == kDigitsMax) return std::nullopt;
    number = {number.units * 10 + (text[0] - '0'), number.scale + (has_point ? 1 : 0)};
    has_digit = true;
  }
  int16_t exponent = 0;
  if (!text.empty()) {
    text.remove_prefix(text.substr(1).starts_with('+') ? 2 : 1);
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), exponent);
    if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  }
  if (!has_digit) return std::nullopt;
  return Exact{sign * number.units, number.scale - exponent};
}

std::optional<LogicalType> ExactType(std::span<const std::string> numbers) {
  int whole = 0;
  int scale = 0;
  for (const std::string& text : numbers) {
    const auto number = Parse(text);
    if (!number) return std::nullopt;
    whole = std::max(whole, DigitsOf(number->units) - number->scale);
    scale = std::max(scale, number->scale);
  }
  if (whole + scale > kDigitsMax) return std::nullopt;
  return LogicalType::DECIMAL(std::max(whole + scale, 1), scale);
}

}  // namespace lacuna::query::exact
