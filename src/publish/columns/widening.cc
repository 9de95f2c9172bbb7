#include "publish/columns/widening.h"

#include <array>
#include <charconv>
#include <cstdint>
#include <limits>
#include <utility>
#include <vector>

#include "format/schema.h"

namespace lacuna::publish {
namespace {

using format::Int128;

constexpr std::string_view kNullType = "\"NULL\"";  // A column that its writer left without a type.

struct IntegerType {
  std::string_view name;
  IntegerRange range;
  int digits = 0;
};

template <typename T>
constexpr IntegerType Integer(std::string_view name) {
  using Limits = std::numeric_limits<T>;
  return {name, {Limits::min(), Limits::max()}, Limits::digits10 + 1};
}

constexpr std::array kIntegerTypes = {Integer<int8_t>("TINYINT"),    Integer<int16_t>("SMALLINT"),
                                      Integer<int32_t>("INTEGER"),   Integer<int64_t>("BIGINT"),
                                      Integer<uint8_t>("UTINYINT"),  Integer<uint16_t>("USMALLINT"),
                                      Integer<uint32_t>("UINTEGER"), Integer<uint64_t>("UBIGINT")};

const IntegerType* FindInteger(std::string_view type) {
  for (const IntegerType& integer : kIntegerTypes) {
    if (integer.name == type) return &integer;
  }
  return nullptr;
}

// Splits at each `separator` that is outside quotes and brackets.
std::vector<std::string_view> SplitOutermost(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  int depth = 0;
  bool quoted = false;
  size_t start = 0;
  for (size_t i = 0; i <= text.size(); ++i) {
    if (i == text.size() || (text[i] == separator && depth == 0 && !quoted)) {
      const std::string_view part = text.substr(start, i - start);
      parts.push_back(part.starts_with(' ') ? part.substr(1) : part);
      start = i + 1;
    } else if (text[i] == '"') {
      quoted = !quoted;
    } else if (!quoted) {
      depth += static_cast<int>(text[i] == '(') - static_cast<int>(text[i] == ')');
    }
  }
  return parts;
}

// The arguments of "NAME(a, b)", or none if `type` is something else.
std::vector<std::string_view> ArgumentsOf(std::string_view type, std::string_view name) {
  if (!type.starts_with(name) || !type.ends_with(')')) return {};
  return SplitOutermost(type.substr(name.size() + 1, type.size() - name.size() - 2), ',');
}

// The digits before and after the point.
std::optional<std::pair<int, int>> DigitsOf(std::string_view type) {
  if (const IntegerType* integer = FindInteger(type)) return std::pair(integer->digits, 0);
  const std::vector<std::string_view> arguments = ArgumentsOf(type, "DECIMAL");
  if (arguments.size() != 2) return std::nullopt;
  int width = 0;
  int scale = 0;
  std::from_chars(arguments[0].begin(), arguments[0].end(), width);
  std::from_chars(arguments[1].begin(), arguments[1].end(), scale);
  return std::pair(width - scale, scale);
}

bool FitsInNanoseconds(const format::Bounds& values) {
  const auto fits = [](const std::optional<format::Value>& end) {
    constexpr Int128 kLimit = std::numeric_limits<int64_t>::max();
    const Int128* nanos = end ? std::get_if<Int128>(&*end) : nullptr;
    return nanos != nullptr && *nanos > -kLimit && *nanos < kLimit;
  };
  return !values.may_have_value || (fits(values.min) && fits(values.max));
}

bool HoldsNumber(std::string_view wide, std::string_view narrow) {
  const std::optional<IntegerRange> from = RangeOf(narrow);
  if (const std::optional<IntegerRange> to = RangeOf(wide)) {
    return from && to->min <= from->min && to->max >= from->max;
  }
  if (wide == "DOUBLE") {
    return narrow == "FLOAT" || (from && from->max <= std::numeric_limits<uint32_t>::max());
  }
  const auto to_digits = DigitsOf(wide);
  const auto from_digits = DigitsOf(narrow);
  return to_digits && from_digits && to_digits->first >= from_digits->first &&
         to_digits->second >= from_digits->second;
}

bool HoldsField(std::string_view wide, std::string_view narrow) {
  const std::string_view wide_name = SplitOutermost(wide, ' ').front();
  const std::string_view narrow_name = SplitOutermost(narrow, ' ').front();
  return format::SameColumnName(wide_name, narrow_name) && wide_name.size() < wide.size() &&
         narrow_name.size() < narrow.size() &&
         HoldsWithoutLoss(wide.substr(wide_name.size() + 1), narrow.substr(narrow_name.size() + 1),
                          {});
}

bool HoldsArguments(std::string_view wide, std::string_view narrow, std::string_view name) {
  const std::vector<std::string_view> to = ArgumentsOf(wide, name);
  const std::vector<std::string_view> from = ArgumentsOf(narrow, name);
  if (to.empty() || to.size() != from.size()) return false;
  for (size_t i = 0; i < to.size(); ++i) {
    if (!(name == "STRUCT" ? HoldsField(to[i], from[i]) : HoldsWithoutLoss(to[i], from[i], {}))) {
      return false;
    }
  }
  return true;
}

}  // namespace

std::optional<IntegerRange> RangeOf(std::string_view type) {
  const IntegerType* integer = FindInteger(type);
  return integer == nullptr ? std::nullopt : std::optional(integer->range);
}

bool HoldsWithoutLoss(std::string_view wide, std::string_view narrow,
                      const format::Bounds& values) {
  if (wide == narrow || narrow == kNullType) return true;
  if (wide.ends_with("[]") && narrow.ends_with("[]")) {
    return HoldsWithoutLoss(wide.substr(0, wide.size() - 2), narrow.substr(0, narrow.size() - 2),
                            {});
  }
  // Parquet's zoned times of day are all in UTC, and are TIME_NS in a file that uses the digits.
  if (wide == "TIME_NS" && (narrow == "TIME" || narrow == "TIME WITH TIME ZONE")) return true;
  if ((wide == "TIMESTAMP_NS" && narrow == "TIMESTAMP") ||
      (wide == "TIMESTAMPTZ_NS" && narrow == "TIMESTAMP WITH TIME ZONE")) {
    return FitsInNanoseconds(values);
  }
  return HoldsNumber(wide, narrow) || HoldsArguments(wide, narrow, "STRUCT") ||
         HoldsArguments(wide, narrow, "MAP");
}

}  // namespace lacuna::publish
