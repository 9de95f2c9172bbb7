#include "format/columns/partition.h"

#include <algorithm>
#include <charconv>
#include <chrono>
#include <cmath>
#include <ranges>
#include <utility>

#include "base/bytes.h"
#include "base/text.h"
#include "format/columns/uuid.h"
#include "format/columns/widening.h"

namespace lacuna::format {
namespace {

std::string Unescape(std::string_view text) {
  std::string plain;
  for (size_t i = 0; i < text.size(); ++i) {
    const auto byte = text[i] == '%' && i + 2 < text.size()
                          ? HexDecode(ToLower(text.substr(i + 1, 2)))
                          : std::nullopt;
    plain += byte ? byte->front() : text[i];
    if (byte) i += 2;
  }
  return plain;
}

// Whether `text` is `pattern` with a digit for each '0'.
bool HasShape(std::string_view text, std::string_view pattern) {
  return std::ranges::equal(text, pattern, [](char have, char want) {
    return want == '0' ? have >= '0' && have <= '9' : have == want;
  });
}

template <typename T = int>
std::optional<T> Number(std::string_view text) {
  T value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

std::optional<Int128> ParseInteger(std::string_view text, const IntegerRange& range) {
  const std::optional<Int128> value = text.starts_with('-')
                                          ? std::optional<Int128>(Number<int64_t>(text))
                                          : std::optional<Int128>(Number<uint64_t>(text));
  return value && *value >= range.min && *value <= range.max ? value : std::nullopt;
}

std::optional<Int128> ParseDays(std::string_view text) {
  if (!HasShape(text, "0000-00-00")) return std::nullopt;
  const auto date = std::chrono::year(Number(text.substr(0, 4)).value_or(0)) /
                    Number(text.substr(5, 2)).value_or(0) / Number(text.substr(8, 2)).value_or(0);
  if (!date.ok()) return std::nullopt;
  return std::chrono::sys_days(date).time_since_epoch().count();
}

// "2027-01-05", which may go on with " 09:30:00" and up to so many decimals.
std::optional<Int128> ParseNanos(std::string_view text, size_t decimals = 6) {
  constexpr std::string_view kShape = "00:00:00.000000000";
  if (text.size() > 20 + decimals) return std::nullopt;
  const std::optional<Int128> days = ParseDays(text.substr(0, 10));
  if (!days || (text.size() > 10 && (text.size() < 19 || (text[10] != ' ' && text[10] != 'T')))) {
    return std::nullopt;
  }
  std::string time(text.substr(std::min<size_t>(text.size(), 11)));
  if (time.ends_with('.')) return std::nullopt;
  time += kShape.substr(std::min(time.size(), kShape.size()));
  if (!HasShape(time, kShape)) return std::nullopt;
  const auto field = [&](size_t at, size_t size) {
    return Number(time.substr(at, size)).value_or(0);
  };
  if (field(0, 2) > 23 || field(3, 2) > 59 || field(6, 2) > 59) return std::nullopt;
  const Int128 minutes = (((*days * 24) + field(0, 2)) * 60) + field(3, 2);
  return (((minutes * 60) + field(6, 2)) * 1'000'000'000) + field(9, 9);
}

// A number as it is written: -12.50e+3 has the parts "12", "50" and "+3".
struct Numeral {
  bool negative = false;
  std::string_view whole;
  std::string_view fraction;
  std::string_view exponent;

  bool padded() const { return whole.size() > 1 && whole.front() == '0'; }
  std::string Significant() const {
    std::string digits = std::string(whole) + std::string(fraction);
    digits.erase(digits.find_last_not_of('0') + 1);
    return digits.erase(0, digits.find_first_not_of('0'));
  }
};

std::optional<Numeral> SplitNumeral(std::string_view text) {
  const auto take = [&](std::string_view any_of) {
    const bool found = !text.empty() && any_of.find(text.front()) != std::string_view::npos;
    if (found) text.remove_prefix(1);
    return found;
  };
  const auto digits = [&] {
    const std::string_view run = text.substr(0, text.find_first_not_of("0123456789"));
    text.remove_prefix(run.size());
    return run;
  };
  Numeral numeral{take("-"), digits()};
  if (take(".")) {
    numeral.fraction = digits();
    if (numeral.fraction.empty()) return std::nullopt;
  }
  if (take("eE")) {
    numeral.exponent = text;
    take("+-");
    if (digits().empty()) return std::nullopt;
  }
  return text.empty() && !numeral.whole.empty() ? std::optional(numeral) : std::nullopt;
}

// As Python, Arrow and Java write them.
bool IsNonFinite(std::string_view text) {
  return text == "nan" || text == "NaN" || text == "inf" || text == "-inf" || text == "Infinity" ||
         text == "-Infinity";
}

std::optional<double> ParseDouble(std::string_view text) {
  return SplitNumeral(text) || IsNonFinite(text) ? Number<double>(text) : std::nullopt;
}

bool DoubleKeeps(std::string_view text, double value) {
  const std::optional<Numeral> numeral = SplitNumeral(text);
  if (!numeral) return true;
  // "12e34" is more likely a code than a number.
  const bool bare_exponent = numeral->fraction.empty() && !numeral->exponent.empty() &&
                             numeral->exponent.find_first_of("+-") == std::string_view::npos;
  const bool trailing_zero = numeral->fraction.size() > 1 && numeral->fraction.ends_with('0');
  const std::string shortest = std::format("{}", value);
  return !numeral->padded() && !bare_exponent && !trailing_zero &&
         numeral->Significant() == SplitNumeral(shortest).value_or(Numeral()).Significant();
}

struct DecimalType {
  size_t width = 0;
  size_t scale = 0;
};

std::optional<DecimalType> ParseDecimalType(std::string_view type) {
  constexpr std::string_view kStart = "DECIMAL(";
  const size_t comma = type.find(',');
  if (!type.starts_with(kStart) || !type.ends_with(')') || comma == std::string_view::npos) {
    return std::nullopt;
  }
  const DecimalType parsed{
      Number<size_t>(type.substr(kStart.size(), comma - kStart.size())).value_or(0),
      Number<size_t>(type.substr(comma + 1, type.size() - comma - 2)).value_or(SIZE_MAX)};
  const bool sound = parsed.width >= 1 && parsed.width <= 38 && parsed.scale <= parsed.width;
  return sound ? std::optional(parsed) : std::nullopt;
}

std::optional<Int128> ParseUnscaled(std::string_view text, const DecimalType& type) {
  const std::optional<Numeral> numeral = SplitNumeral(text);
  if (!numeral || !numeral->exponent.empty() || numeral->fraction.size() > type.scale) {
    return std::nullopt;
  }
  std::string digits = std::string(numeral->whole) + std::string(numeral->fraction);
  digits.append(type.scale - numeral->fraction.size(), '0');
  digits.erase(0, digits.find_first_not_of('0'));
  if (digits.size() > type.width) return std::nullopt;
  Int128 value = 0;
  for (const char digit : digits) value = (value * 10) + (digit - '0');
  return numeral->negative ? -value : value;
}

// Each byte as \xHH.
std::optional<std::string> ParseBytes(std::string_view text) {
  std::string digits;
  for (; text.size() >= 4 && text.starts_with("\\x"); text.remove_prefix(4)) {
    digits += text.substr(2, 2);
  }
  return text.empty() ? HexDecode(digits) : std::nullopt;
}

std::optional<Value> ParseValue(std::string_view text, std::string_view type) {
  if (type == "DOUBLE") return ParseDouble(text);
  // Down to the decimals, these come only from a table format's schema.
  if (type == "BLOB") return ParseBytes(text);
  if (type == "FLOAT" && ParseDouble(text)) return std::optional<double>(Number<float>(text));
  if (type == "TIMESTAMP WITH TIME ZONE" && text.size() > 19 && text.ends_with("+00")) {
    return ParseNanos(text.substr(0, text.size() - 3));
  }
  if (type == "TIMESTAMPTZ_NS" && text.size() > 19 && text.ends_with("+00")) {
    return ParseValue(text.substr(0, text.size() - 3), "TIMESTAMP_NS");
  }
  if (type == "TIMESTAMP_NS") {
    const std::optional<Int128> nanos = ParseNanos(text, 9);
    return nanos > -INT64_MAX && nanos < INT64_MAX ? nanos : std::nullopt;
  }
  if (type == "TIME") return ParseNanos(std::string("1970-01-01 ") += text);
  if (type == "UUID" && IsUuidText(text)) return std::string(text);
  if (const auto decimal = ParseDecimalType(type)) return ParseUnscaled(text, *decimal);
  if (type == "VARCHAR") return std::string(text);
  if (type == "DATE") return ParseDays(text);
  if (type == "TIMESTAMP") return ParseNanos(text);
  if (type == "BOOLEAN" && (text == "true" || text == "false"))
    return Int128{text == "true" ? 1 : 0};
  if (const std::optional<IntegerRange> range = RangeOf(type)) return ParseInteger(text, *range);
  return std::nullopt;
}

}  // namespace

std::optional<PartitionValue> ParsePartitionFolder(std::string_view folder) {
  const size_t equals = folder.find('=');
  if (equals == 0 || equals == std::string_view::npos) return std::nullopt;
  const std::string_view text = folder.substr(equals + 1);
  const bool null = text == "__HIVE_DEFAULT_PARTITION__" || text == "NULL";
  return PartitionValue{Unescape(folder.substr(0, equals)),
                        null ? std::nullopt : std::optional(Unescape(text))};
}

Result<std::vector<PartitionValue>> PartitionOf(std::string_view file_name) {
  std::vector<PartitionValue> values;
  const std::string_view folders = file_name.substr(0, file_name.rfind('/') + 1);
  for (const auto part : std::views::split(folders, '/')) {
    const std::string_view folder(part.begin(), part.end());
    std::optional<PartitionValue> value = ParsePartitionFolder(folder);
    if (!value) continue;
    if (const std::string all = value->column + value->text.value_or(""); Printable(all) != all) {
      return Fail(Code::kInvalid, Reason::kBadPartition,
                  "the folder '{}' does not unescape to printable UTF-8; rename it", folder);
    }
    if (std::ranges::any_of(values, [&](const PartitionValue& earlier) {
          return SameColumnName(earlier.column, value->column);
        })) {
      return Fail(Code::kInvalid, Reason::kBadPartition,
                  "two of its folders give a value for '{}'; rename one", value->column);
    }
    values.push_back(*std::move(value));
  }
  return values;
}

bool KeepsPartitionText(std::string_view type, std::string_view text) {
  if (text.empty()) return true;
  const std::optional<Value> value = ParseValue(text, type);
  if (!value) return false;
  if (type == "DOUBLE") return DoubleKeeps(text, std::get<double>(*value));
  const std::optional<DecimalType> decimal = ParseDecimalType(type);
  if (!decimal && !RangeOf(type)) return true;
  const Numeral numeral = SplitNumeral(text).value_or(Numeral());
  return !numeral.padded() && numeral.fraction.size() == (decimal ? decimal->scale : 0) &&
         !(numeral.negative && numeral.Significant().empty());
}

std::string InferPartitionType(std::span<const std::string_view> texts) {
  std::optional<Numeral> first;
  bool fractions = false;
  for (const std::string_view text : texts) {
    const std::optional<Numeral> numeral = SplitNumeral(text);
    if (!first) first = numeral;
    fractions = fractions || (numeral && !(numeral->fraction.empty() && numeral->exponent.empty()));
  }
  if (std::ranges::all_of(texts, &std::string_view::empty)) return "VARCHAR";
  std::vector<std::string> types = {"BIGINT", "DATE", "TIMESTAMP"};
  if (fractions) types.emplace_back("DOUBLE");
  if (first) types.push_back(std::format("DECIMAL(38,{})", first->fraction.size()));
  for (const std::string& type : types) {
    if (std::ranges::all_of(texts, [&](auto text) { return KeepsPartitionText(type, text); })) {
      return type;
    }
  }
  return "VARCHAR";
}

bool IsPartitionType(std::string_view type) {
  return type == "VARCHAR" || type == "DATE" || type == "TIMESTAMP" || type == "BOOLEAN" ||
         type == "DOUBLE" || RangeOf(type) || ParseDecimalType(type);
}

Result<TypedPartitionValue> ReadPartitionValue(PartitionValue value, std::string_view type) {
  if (!value.text || (value.text->empty() && type != "VARCHAR" && type != "BLOB")) {
    return TypedPartitionValue{{std::move(value.column), std::nullopt}, Bounds::AllNull()};
  }
  const std::optional<Value> parsed = ParseValue(*value.text, type);
  if (!parsed) {
    return Fail(Code::kInvalid, Reason::kBadPartition,
                "its folder gives '{}' for the column '{}', which is {}; rename the folder, "
                "or choose another type with --partition-type",
                *value.text, value.column, type);
  }
  if (const double* number = std::get_if<double>(&*parsed);
      number != nullptr && std::isnan(*number)) {
    return TypedPartitionValue{std::move(value), {{}, {}, false, true, false}};
  }
  // A UUID's bounds have no ends.
  if (type == "UUID") return TypedPartitionValue{std::move(value), {{}, {}, false, false, true}};
  return TypedPartitionValue{std::move(value), {parsed, parsed, false, false, true}};
}

}  // namespace lacuna::format
