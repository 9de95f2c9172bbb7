#include "format/schema.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <limits>

namespace lacuna::format {
namespace {

constexpr int kDecimalDigitsMax = 38;
constexpr auto kIntegerTypes =
    std::to_array<std::string_view>({"TINYINT", "SMALLINT", "INTEGER", "BIGINT", "HUGEINT",
                                     "UTINYINT", "USMALLINT", "UINTEGER", "UBIGINT"});
constexpr auto kFloatTypes = std::to_array<std::string_view>({"FLOAT", "DOUBLE"});
constexpr auto kTimeTypes = std::to_array<std::string_view>({"TIME", "TIME_NS"});
// A file's local timestamps are in a zoned column only if they are INT96 instants, in UTC.
constexpr auto kTimestampTypes =
    std::to_array<std::string_view>({"TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS",
                                     "TIMESTAMP WITH TIME ZONE", "TIMESTAMPTZ", "TIMESTAMPTZ_NS"});
constexpr auto kTextTypes = std::to_array<std::string_view>({"VARCHAR", "JSON"});

bool IsOneOf(std::string_view type, std::span<const std::string_view> family) {
  return std::ranges::find(family, type) != family.end();
}

// The digits after the point, for integers and decimals.
std::optional<int> ScaleOf(std::string_view type) {
  if (IsOneOf(type, kIntegerTypes)) return 0;
  if (!type.starts_with("DECIMAL(") || !type.ends_with(')')) return std::nullopt;
  const std::string_view digits = type.substr(type.find_last_of(", (") + 1);
  int scale = 0;
  if (std::from_chars(digits.begin(), digits.end(), scale).ec != std::errc()) return std::nullopt;
  if (scale < 0 || scale > kDecimalDigitsMax) return std::nullopt;
  return scale;
}

// Only whole numbers are ever read as integers, and those between two ends are between their
// whole parts too.
std::optional<Value> WholePart(const std::optional<Value>& end) {
  const double* number = end ? std::get_if<double>(&*end) : nullptr;
  if (number == nullptr || std::abs(*number) > 0x1p63) return std::nullopt;
  return static_cast<Int128>(*number);
}

std::optional<Value> ConvertEnd(const std::optional<Value>& end, std::string_view from,
                                std::string_view to) {
  if (IsOneOf(from, kFloatTypes)) return ConvertEnd(WholePart(end), "BIGINT", to);
  const std::optional<int> from_scale = ScaleOf(from);
  if (!end || !std::holds_alternative<Int128>(*end) || !from_scale) return std::nullopt;
  Int128 value = std::get<Int128>(*end);

  if (IsOneOf(to, kFloatTypes)) {
    const int exact_bits =
        to == "FLOAT" ? std::numeric_limits<float>::digits : std::numeric_limits<double>::digits;
    const auto converted = static_cast<double>(value);
    if (from_scale != 0 || std::abs(converted) >= std::ldexp(1.0, exact_bits)) return std::nullopt;
    return converted;
  }
  const std::optional<int> to_scale = ScaleOf(to);
  if (!to_scale || *to_scale < *from_scale) return std::nullopt;
  for (int scale = *from_scale; scale < *to_scale; ++scale) {
    if (__builtin_mul_overflow(value, 10, &value)) return std::nullopt;
  }
  return value;
}

}  // namespace

bool SameColumnName(std::string_view a, std::string_view b) {
  const auto lower = [](char c) { return c >= 'A' && c <= 'Z' ? c - 'A' + 'a' : c; };
  return std::ranges::equal(a, b, {}, lower, lower);
}

bool Column::IsStoredAs(std::string_view stored, uint64_t written_at) const {
  if (stored_names.empty()) return written_at >= added_at && SameColumnName(stored, name);
  return std::ranges::any_of(stored_names, [&](const StoredColumnName& known) {
    return written_at >= known.since && written_at < known.until &&
           SameColumnName(stored, known.name);
  });
}

const Column* FindSameColumn(std::span<const Column> columns, const Column& column) {
  const auto first_name = [](const Column& of) -> const std::string& {
    return of.stored_names.empty() ? of.name : of.stored_names.front().name;
  };
  const auto is_same = [&](const Column& other) {
    return other.added_at == column.added_at &&
           SameColumnName(first_name(other), first_name(column));
  };
  // Where it is unless columns were dropped. A search for each would be quadratic.
  if (column.id < columns.size() && is_same(columns[column.id])) return &columns[column.id];
  const auto found = std::ranges::find_if(columns, is_same);
  return found == columns.end() ? nullptr : &*found;
}

const Column* FindColumn(std::span<const Column> columns, std::string_view name) {
  const auto found = std::ranges::find_if(
      columns, [&](const Column& column) { return SameColumnName(column.name, name); });
  return found == columns.end() ? nullptr : &*found;
}

bool HoldBoundsAlike(std::string_view type_a, std::string_view type_b) {
  if (type_a == type_b) return true;
  if (const std::optional<int> scale = ScaleOf(type_a)) return scale == ScaleOf(type_b);
  const auto both_in = [&](std::span<const std::string_view> family) {
    return IsOneOf(type_a, family) && IsOneOf(type_b, family);
  };
  return both_in(kFloatTypes) || both_in(kTimeTypes) || both_in(kTimestampTypes) ||
         both_in(kTextTypes);
}

Bounds ConvertBounds(Bounds bounds, std::string_view from, std::string_view to) {
  if (HoldBoundsAlike(from, to)) return bounds;
  bounds.min = ConvertEnd(bounds.min, from, to);
  bounds.max = ConvertEnd(bounds.max, from, to);
  return bounds;
}

}  // namespace lacuna::format
