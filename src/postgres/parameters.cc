#include "postgres/parameters.h"

#include <algorithm>
#include <bit>
#include <charconv>
#include <chrono>
#include <limits>
#include <vector>

#include "base/bytes.h"
#include "base/text.h"
#include "postgres/types.h"
#include "postgres/words.h"

namespace lacuna::postgres {
namespace {

using host::Json;

constexpr size_t kDecimalDigitsMax = 38;

// 0 if it is none that the protocol can carry.
size_t NumberOf(const Word& parameter) {
  uint16_t number = 0;
  std::from_chars(parameter.text.data() + 1, parameter.text.data() + parameter.text.size(), number);
  return number;
}

std::string DateText(int64_t days_since_2000) {
  const std::chrono::year_month_day date(
      std::chrono::sys_days(std::chrono::days(days_since_2000 + kDaysBefore2000)));
  return std::format("{:04}-{:02}-{:02}", int{date.year()}, unsigned{date.month()},
                     unsigned{date.day()});
}

std::string TimeText(int64_t micros) {
  const int64_t seconds = micros / 1'000'000;
  return std::format("{:02}:{:02}:{:02}.{:06}", seconds / 3600, seconds / 60 % 60, seconds % 60,
                     micros % 1'000'000);
}

Result<std::string> MomentText(const Type& type, Reader& reader) {
  constexpr int64_t kDaysMax = 3'000'000;
  const bool is_date = type.oid == kDate;
  const int64_t count = is_date ? reader.Int<int32_t>() : reader.Int<int64_t>();
  const int64_t infinite =
      is_date ? std::numeric_limits<int32_t>::max() : std::numeric_limits<int64_t>::max();
  if (count == infinite || count == -infinite - 1) return count > 0 ? "infinity" : "-infinity";
  const int64_t micros = is_date ? 0 : (count % kMicrosPerDay + kMicrosPerDay) % kMicrosPerDay;
  const int64_t days =
      is_date ? count : count / kMicrosPerDay - (count % kMicrosPerDay < 0 ? 1 : 0);
  if (days > kDaysMax || days < -kDaysMax)
    return SqlError("22008", "a date parameter is too far off; send it as text");
  if (is_date) return DateText(days);
  return DateText(days) + ' ' + TimeText(micros) + (type.oid == kTimestamptz ? "+00" : "");
}

// Digits come in groups of four. The first counts 10,000 to the power of `weight`.
Result<std::string> NumericText(Reader& reader) {
  const int groups = reader.Int<uint16_t>();
  const int weight = reader.Int<int16_t>();
  const auto sign = reader.Int<uint16_t>();
  const int scale = reader.Int<uint16_t>();
  if (sign == 0xC000) return "NaN";
  if (sign == 0xD000 || sign == 0xF000) return sign == 0xD000 ? "Infinity" : "-Infinity";
  if (weight > 1000 || weight < -1000 || scale > 4000)
    return SqlError("22003", "a numeric parameter is too long");
  std::string digits(4 * static_cast<size_t>(std::max(-weight, 1)), '0');
  const size_t point = digits.size() + 4 * (weight + 1);
  for (int i = 0; i < groups && reader.ok(); ++i)
    digits += std::format("{:04}", reader.Int<uint16_t>() % 10'000);
  digits.resize(point + scale, '0');
  return std::format("{}{}{}{}", sign == 0 ? "" : "-", digits.substr(0, point),
                     scale > 0 ? "." : "", digits.substr(point));
}

Result<std::string> TakeBinary(const Type& type, Reader& reader) {
  switch (type.oid) {
    case kBool:
      return reader.Int<int8_t>() != 0 ? "t" : "f";
    case kInt2:
      return std::to_string(reader.Int<int16_t>());
    case kInt4:
      return std::to_string(reader.Int<int32_t>());
    case kInt8:
      return std::to_string(reader.Int<int64_t>());
    case kFloat4:
      return std::format("{}", std::bit_cast<float>(reader.Int<uint32_t>()));
    case kFloat8:
      return std::format("{}", std::bit_cast<double>(reader.Int<uint64_t>()));
    case kNumeric:
      return NumericText(reader);
    case kDate:
    case kTimestamp:
    case kTimestamptz:
      return MomentText(type, reader);
    case kTime:
      return TimeText(reader.Int<int64_t>());
    case kInterval: {
      const auto micros = reader.Int<int64_t>();
      const auto days = reader.Int<int32_t>();
      return std::format("{} months {} days {} microseconds", reader.Int<int32_t>(), days, micros);
    }
    case kBytea:
      return "\\x" + HexEncode(reader.Bytes(reader.rest().size()));
    case kUuid:
      return HexEncode(reader.Bytes(16));
    default:
      return std::string(reader.Bytes(reader.rest().size()));
  }
}

Result<Json> FromBinary(const Type& type, std::optional<std::string_view> bytes) {
  if (!bytes) return Json();
  Reader reader(*bytes);
  LACUNA_ASSIGN(std::string text, TakeBinary(type, reader));
  if (!reader.done()) return Malformed(std::format("parameter of type {}", type.name));
  return Json(std::move(text));
}

Error NotAList() {
  return SqlError("22P02", "an array parameter must be well formed, with one dimension");
}

Result<Json> FromBinaryArray(const Type& type, std::string_view bytes) {
  Reader reader(bytes);
  const auto dimensions = reader.Int<uint32_t>();
  reader.Bytes(8);  // Whether it has nulls, and the items' type.
  auto count = dimensions == 0 ? 0 : reader.Int<uint32_t>();
  reader.Bytes(dimensions == 0 ? 0 : 4);  // The first index.
  Json items = Json::array();
  for (; count > 0 && reader.ok(); --count) {
    LACUNA_ASSIGN(items.emplace_back(), FromBinary(type, reader.Value()));
  }
  if (dimensions > 1 || !reader.done()) return NotAList();
  return items;
}

// As in {a, "b c", NULL}.
Result<Json> FromTextArray(std::string_view text) {
  if (!text.starts_with('{') || !text.ends_with('}')) return NotAList();
  Json items = Json::array();
  std::string item;
  size_t kept = 0;  // The item's length without spaces at its end.
  bool in_quotes = false;
  bool quoted = false;
  for (size_t i = 1; i < text.size(); ++i) {
    const char c = text[i];
    if (c == '"') {
      in_quotes = !in_quotes;
      quoted = true;
    } else if (c == '\\' || in_quotes) {
      item += c == '\\' ? text[++i] : c;
      kept = item.size();
      quoted = true;
    } else if (c == '{' || (c == '}' && i + 1 < text.size())) {
      return NotAList();
    } else if (c == ',' || c == '}') {
      item.resize(kept);
      if (item.empty() && !quoted)
        return c == '}' && items.empty() ? Result<Json>(items) : NotAList();
      items.push_back(!quoted && ToLower(item) == "null" ? Json() : Json(item));
      if (c == '}') return items;
      item.clear();
      kept = 0;
      quoted = false;
    } else if (c != ' ' || !item.empty()) {
      item += c;
      if (c != ' ') kept = item.size();
    }
  }
  return NotAList();
}

// The narrowest type that holds all of `values` exactly.
Result<std::string> NumericType(const Json& values) {
  size_t whole = 1;
  size_t scale = 0;
  for (const Json& value : values) {
    if (value.is_null()) continue;
    const std::string text = ToLower(value.get_ref<const std::string&>());
    if (text.find('n') != std::string::npos) return "DOUBLE";  // NaN or infinity.
    const size_t end = std::min(text.find('e'), text.size());
    const size_t point = std::min(text.find('.'), end);
    int16_t exponent = 0;
    const size_t digits = std::min(text.find_first_not_of("e+", end), text.size());
    std::from_chars(text.data() + digits, text.data() + text.size(), exponent);
    const auto before =
        static_cast<int64_t>(point - std::min(point, text.find_first_not_of("+-0")));
    const auto after = static_cast<int64_t>(end - std::min(point + 1, end));
    whole = std::max<size_t>(whole, std::max<int64_t>(before + exponent, 0));
    scale = std::max<size_t>(scale, std::max<int64_t>(after - exponent, 0));
  }
  if (whole + scale > kDecimalDigitsMax)
    return SqlError("22003", "a numeric parameter needs over 38 digits");
  return std::format("DECIMAL({},{})", whole + scale, scale);
}

bool HasNanoseconds(const Json& value) {
  const std::string text = value.is_string() ? value.get<std::string>() : "";
  const size_t point = text.find('.');
  return point != std::string::npos &&
         std::min(text.find_first_not_of("0123456789", point + 1), text.size()) > point + 7;
}

struct Parameter {
  Json value;        // null, text, or an array of those
  std::string type;  // empty for text, which then acts as a quoted literal does
};

// Gives the parameter the engine's type, and its values the form in which the engine reads them.
Status SetType(const Type& type, bool is_array, Parameter& parameter) {
  parameter.type = type.engine_types.substr(0, type.engine_types.find('|'));
  if (type.oid == kNumeric) {
    LACUNA_ASSIGN(parameter.type, NumericType(parameter.value));
  } else if (type.oid == kUuid) {
    parameter.type = "UUID";
  } else if (parameter.type.starts_with("TIME") &&
             std::ranges::any_of(parameter.value, HasNanoseconds)) {
    parameter.type += "_NS";
  } else if (type.oid == kBytea) {
    for (Json& value : parameter.value) {
      if (value.is_null()) continue;
      const auto hex = value.get<std::string>();
      if (!hex.starts_with("\\x"))
        return SqlError("22P02", "send a bytea parameter in hex or in binary");
      std::string escaped;
      for (size_t i = 2; i < hex.size(); i += 2) escaped += "\\x" + hex.substr(i, 2);
      value = escaped;
    }
  }
  if (is_array) parameter.type += "[]";
  if (parameter.type == "VARCHAR") parameter.type.clear();
  return {};
}

Result<Parameter> Decode(uint32_t oid, bool binary, bool used_as_array,
                         std::optional<std::string_view> bytes) {
  const Type* type = FindType(oid == kUnspecified ? uint32_t{kText} : oid);
  if (type == nullptr && binary)
    return SqlError("0A000", "send a parameter of type {} as text", oid);
  if (type == nullptr) type = FindType(kText);
  const bool is_array = type->array_oid == oid;
  Parameter parameter;
  if (bytes && (is_array || (used_as_array && oid == kUnspecified && bytes->starts_with('{')))) {
    LACUNA_ASSIGN(parameter.value, binary ? FromBinaryArray(*type, *bytes) : FromTextArray(*bytes));
  } else if (binary) {
    LACUNA_ASSIGN(parameter.value, FromBinary(*type, bytes));
  } else if (bytes) {
    parameter.value = *bytes;
  }
  LACUNA_TRY(SetType(*type, is_array, parameter));
  return parameter;
}

// As in ANY($1) or $1::text[].
bool IsUsedAsArray(Words words, size_t index) {
  if (index >= 2 && words[index - 1].Is("(") &&
      (words[index - 2].Is("any") || words[index - 2].Is("all")))
    return true;
  return index + 3 < words.size() && words[index + 1].Is("::") && words[index + 3].Is("[");
}

}  // namespace

Result<size_t> CountParameters(std::string_view sql) {
  size_t count = 0;
  for (const Word& word : CutIntoWords(sql)) {
    if (word.kind != Word::Kind::kParameter) continue;
    if (NumberOf(word) == 0) return SqlError("42P02", "there is no parameter {}", word.text);
    count = std::max(count, NumberOf(word));
  }
  return count;
}

Result<BoundSql> BindParameters(std::string_view sql, std::span<const uint32_t> types,
                                const BindRequest& request) {
  if (request.values.size() != types.size()) {
    return SqlError("08P01", "the statement takes {} parameters, and {} were given", types.size(),
                    request.values.size());
  }
  const std::vector<Word> words = CutIntoWords(sql);
  std::vector<std::optional<std::string>> uses(types.size());
  BoundSql bound;
  auto copied = sql.begin();
  for (size_t i = 0; i < words.size(); ++i) {
    if (words[i].kind != Word::Kind::kParameter) continue;
    const size_t index = NumberOf(words[i]) - 1;
    if (index >= types.size()) return SqlError("42P02", "there is no parameter {}", words[i].text);
    if (!uses[index]) {
      LACUNA_ASSIGN(Parameter parameter, Decode(types[index], request.value_formats.IsBinary(index),
                                                IsUsedAsArray(words, i), request.values[index]));
      // By name, since the host wants no value that the SQL does not use.
      const std::string name = std::format("p{}", index + 1);
      uses[index] = parameter.type.empty() ? '$' + name
                                           : std::format("CAST(${} AS {})", name, parameter.type);
      bound.params[name] = std::move(parameter.value);
    }
    bound.sql.append(copied, words[i].text.begin()).append(' ' + uses[index].value_or("") + ' ');
    copied = words[i].text.end();
  }
  bound.sql.append(copied, sql.end());
  return bound;
}

}  // namespace lacuna::postgres
