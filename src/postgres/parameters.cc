#include "postgres/parameters.h"

#include <algorithm>
#include <bit>
#include <charconv>
#include <chrono>
#include <limits>
#include <set>
#include <vector>

#include "base/bytes.h"
#include "base/text.h"
#include "postgres/types.h"
#include "postgres/words.h"

namespace lacuna::postgres {
namespace {

using host::Json;

// A binary number of 8 bytes can be 8,000 digits.
Status CheckTextLength(size_t bytes) {
  if (bytes <= kMessageBytesMax) return {};
  return SqlError("54000", "the parameters have over {} as text; send fewer",
                  FormatSize(kMessageBytesMax));
}

// 0 if it is none that the protocol can carry.
size_t NumberOf(const Word& parameter) {
  uint16_t number = 0;
  std::from_chars(parameter.text.data() + 1, parameter.text.data() + parameter.text.size(), number);
  return number;
}

std::string DateText(int64_t days_since_2000) {
  const std::chrono::year_month_day date(
      std::chrono::sys_days(std::chrono::days(days_since_2000 + kDaysBefore2000)));
  const int year = int{date.year()};
  return std::format("{:04}-{:02}-{:02}{}", year > 0 ? year : 1 - year, unsigned{date.month()},
                     unsigned{date.day()}, year > 0 ? "" : " (BC)");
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
    case kObjectId:
      return std::to_string(reader.Int<uint32_t>());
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

Result<std::string> FromBinary(const Type& type, std::string_view bytes) {
  Reader reader(bytes);
  LACUNA_ASSIGN(std::string text, TakeBinary(type, reader));
  if (!reader.done()) return Malformed(std::format("parameter of type {}", type.name));
  return text;
}

Result<std::string> FromBinaryArray(const Type& type, std::string_view bytes) {
  Reader reader(bytes);
  const auto dimensions = reader.Int<uint32_t>();
  reader.Bytes(8);  // Whether it has nulls, and the items' type.
  auto count = dimensions == 0 ? 0 : reader.Int<uint32_t>();
  const auto first_index = dimensions == 0 ? 1 : reader.Int<uint32_t>();
  std::string text = "{";
  for (; count > 0 && reader.ok(); --count) {
    if (const auto value = reader.Value()) {
      LACUNA_ASSIGN(const std::string item, FromBinary(type, *value));
      AppendArrayItem(text, item);
    } else {
      text += "NULL";
    }
    if (count > 1) text += ',';
    LACUNA_TRY(CheckTextLength(text.size()));
  }
  if (dimensions > 1 || first_index != 1 || !reader.done())
    return SqlError("22P02", "an array parameter must be well formed, with one dimension");
  return text + '}';
}

Result<Json> Decode(uint32_t oid, bool binary, std::optional<std::string_view> bytes) {
  if (!bytes) return Json();
  if (!binary) return Json(*bytes);
  const Type* type = FindType(oid);
  if (type == nullptr) return SqlError("0A000", "send a parameter of type {} as text", oid);
  LACUNA_ASSIGN(std::string text, (type->oid == oid ? FromBinary : FromBinaryArray)(*type, *bytes));
  return Json(std::move(text));
}

// Text acts as a quoted literal does, so that it can stand for a time in nanoseconds.
Result<std::string> Use(const std::string& name, uint32_t oid) {
  if (oid == kUnspecified || oid == kUnknown) return '$' + name;
  const Type* type = FindType(oid);
  if (type == nullptr)
    return SqlError("0A000", "parameters of type {} are not supported; send text", oid);
  const bool is_text = type->oid == kText || type->oid == kVarchar || type->oid == kName ||
                       type->oid == kBpchar || type->oid == kJson;
  if (is_text && type->oid == oid) return '$' + name;
  return std::format("CAST(${} AS {}{})", name, is_text ? "text" : type->name,
                     type->oid == oid ? "" : "[]");
}

}  // namespace

void FindWrittenTypes(std::string_view sql, std::span<uint32_t> types) {
  const std::vector<Word> words = CutIntoWords(sql);
  std::set<size_t> used;
  for (size_t i = 0; i + 2 < words.size(); ++i) {
    if (words[i].kind != Word::Kind::kParameter) continue;
    const size_t index = NumberOf(words[i]) - 1;
    if (!used.insert(index).second || !words[i + 1].Is("::")) continue;
    for (const Oid oid : {kBool, kInt2, kInt4, kInt8, kJson, kObjectId, kUuid}) {
      const Type& type = *FindType(oid);
      if (index >= types.size() || types[index] != kUnspecified ||
          (!words[i + 2].Is(type.name) && !words[i + 2].Is(type.sql_name)))
        continue;
      types[index] = i + 3 < words.size() && words[i + 3].Is("[") ? type.array_oid : uint32_t{oid};
    }
  }
}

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
                                std::span<const uint32_t> told_types, const BindRequest& request) {
  if (request.values.size() != types.size()) {
    return SqlError("08P01", "the statement takes {} parameters, and {} were given", types.size(),
                    request.values.size());
  }
  const std::vector<Word> words = CutIntoWords(sql);
  std::vector<std::optional<std::string>> uses(types.size());
  BoundSql bound;
  size_t text_bytes = 0;
  auto copied = sql.begin();
  for (size_t i = 0; i < words.size(); ++i) {
    if (words[i].kind != Word::Kind::kParameter) continue;
    const size_t index = NumberOf(words[i]) - 1;
    if (index >= types.size()) return SqlError("42P02", "there is no parameter {}", words[i].text);
    if (!uses[index]) {
      // By name, since the host wants no value that the SQL does not use.
      const std::string name = std::format("p{}", index + 1);
      LACUNA_ASSIGN(uses[index], Use(name, types[index]));
      LACUNA_ASSIGN(
          bound.params[name],
          Decode(told_types[index], request.value_formats.IsBinary(index), request.values[index]));
      if (const Json& value = bound.params[name]; value.is_string())
        LACUNA_TRY(CheckTextLength(text_bytes += value.get_ref<const std::string&>().size()));
    }
    bound.sql.append(copied, words[i].text.begin()).append(' ' + uses[index].value_or("") + ' ');
    copied = words[i].text.end();
  }
  bound.sql.append(copied, sql.end());
  return bound;
}

}  // namespace lacuna::postgres
