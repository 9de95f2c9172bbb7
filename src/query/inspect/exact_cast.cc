#include "query/inspect/exact_cast.h"

#include <cmath>
#include <format>
#include <limits>

#include "duckdb/common/exception/conversion_exception.hpp"
#include "duckdb/common/vector_operations/vector_operations.hpp"
#include "query/types/exact_numbers.h"
#include "query/types/file_types.h"
#include "query/types/time/text.h"

namespace lacuna::query {
namespace {

using duck::LogicalType;
using duck::Value;

// Equal for equal numbers.
std::optional<std::pair<format::Int128, int>> NumberIn(std::string text) {
  duck::StringUtil::Trim(text);
  const std::optional<exact::Exact> number = exact::Parse(text);
  if (!number) return std::nullopt;
  auto [units, scale] = *number;
  for (; units != 0 && units % 10 == 0; units /= 10) --scale;
  return std::pair(units, units == 0 ? 0 : scale);
}

std::string SignificantDigits(std::string_view number) {
  std::string digits(number.substr(0, number.find_first_of("eE")));
  std::erase_if(digits, [](char each) { return each < '0' || each > '9'; });
  digits.erase(digits.find_last_not_of('0') + 1);
  return digits.erase(0, digits.find_first_not_of('0'));
}

// Whether the text is how some program would print the value: in the fewest digits, or in more.
template <typename Float>
bool IsPrintOf(const std::string& text, Float value) {
  const std::string digits = SignificantDigits(text);
  return digits.empty() || digits == SignificantDigits(std::format("{}", value)) ||
         digits == SignificantDigits(std::format("{:.{}e}", value, digits.size() - 1));
}

// The engine would drop a date before it, and an offset after it.
bool IsOnlyATime(std::string_view text) {
  const size_t end = std::min(text.find_first_not_of("0123456789:. "), text.size());
  return text.find_first_not_of("Z+-0: ", end) == std::string_view::npos && text.find(':') < end;
}

bool SaysJust(duck::ClientContext& context, const std::string& text, const Value& read) {
  const LogicalType& type = read.type();
  if (type == LogicalType::FLOAT) return IsPrintOf(text, read.GetValue<float>());
  if (type == LogicalType::DOUBLE) return IsPrintOf(text, read.GetValue<double>());
  const bool is_time =
      type.id() == duck::LogicalTypeId::TIME || type.id() == duck::LogicalTypeId::TIME_NS;
  if (is_time && !IsOnlyATime(text)) return false;
  if (type.IsNumeric() && !type.IsFloating()) {
    // A spreadsheet saves a long id as 1.23457E+15. Arrow writes a decimal zero as 0E-8.
    const size_t exponent = text.find_first_of("eE");
    return (exponent == std::string::npos || text[exponent + 1] == '-') &&
           NumberIn(text) == NumberIn(read.ToString());
  }
  // The engine would take 01/02/27 for a day in the year 1.
  const bool has_year =
      type.id() == duck::LogicalTypeId::DATE || type.ToString().starts_with("TIMESTAMP");
  const size_t year = text.find_first_of("0123456789");
  if (has_year && year != std::string::npos &&
      text.find_first_not_of("0123456789", year) < year + 4)
    return false;
  if (type.id() == duck::LogicalTypeId::DATE) {
    return Value(text).CastAs(context, LogicalType::TIMESTAMP) ==
           read.CastAs(context, LogicalType::TIMESTAMP);
  }
  return !IsFinerThan(text, type);
}

// pandas makes floats of a column of ids if it has a gap.
bool MayBeRoundedInteger(const Value& given) {
  const int bits = given.type() == LogicalType::FLOAT ? std::numeric_limits<float>::digits
                                                      : std::numeric_limits<double>::digits;
  return given.type().IsFloating() && std::abs(given.GetValue<double>()) >= std::ldexp(1.0, bits);
}

bool IsExact(duck::ClientContext& context, const Value& given, const Value& read) {
  if (given.IsNull()) return true;
  if (given.type().id() == duck::LogicalTypeId::VARCHAR)
    return SaysJust(context, duck::StringValue::Get(given), read);
  if (MayBeRoundedInteger(given) && !read.type().IsFloating()) return false;
  return Value::NotDistinctFrom(read.CastAs(context, given.type()), given);
}

}  // namespace

void CastExactly(duck::ClientContext& context, duck::Vector& given, duck::Vector& out,
                 size_t count) {
  if (given.GetType() == out.GetType()) return out.Reference(given);
  duck::VectorOperations::Cast(context, given, out, count);
  for (size_t row = 0; row < count; ++row) {
    const Value value = given.GetValue(row);
    if (IsExact(context, value, out.GetValue(row))) continue;
    throw duck::ConversionException("'%s' does not give a value of type %s exactly",
                                    value.CastAs(context, LogicalType::VARCHAR).ToString(),
                                    TypeText(out.GetType()));
  }
}

}  // namespace lacuna::query
