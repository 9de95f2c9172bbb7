#include "publish/columns/partition.h"

#include <algorithm>
#include <charconv>
#include <chrono>
#include <ranges>
#include <utility>

#include "base/bytes.h"
#include "base/text.h"
#include "publish/columns/widening.h"

namespace lacuna::publish {
namespace {

using format::Int128;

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

// "2027-01-05", which may go on with " 09:30:00" and up to six decimals.
std::optional<Int128> ParseNanos(std::string_view text) {
  constexpr std::string_view kShape = "00:00:00.000000";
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
  return ((((minutes * 60) + field(6, 2)) * 1'000'000) + field(9, 6)) * 1000;
}

std::optional<format::Value> ParseValue(std::string_view text, std::string_view type) {
  if (type == "VARCHAR") return std::string(text);
  if (type == "DATE") return ParseDays(text);
  if (type == "TIMESTAMP") return ParseNanos(text);
  if (type == "BOOLEAN" && (text == "true" || text == "false"))
    return Int128{text == "true" ? 1 : 0};
  if (const std::optional<IntegerRange> range = RangeOf(type)) return ParseInteger(text, *range);
  return std::nullopt;
}

}  // namespace

std::optional<format::PartitionValue> ParsePartitionFolder(std::string_view folder) {
  const size_t equals = folder.find('=');
  if (equals == 0 || equals == std::string_view::npos) return std::nullopt;
  const std::string_view text = folder.substr(equals + 1);
  const bool null = text == "__HIVE_DEFAULT_PARTITION__" || text == "NULL";
  return format::PartitionValue{Unescape(folder.substr(0, equals)),
                                null ? std::nullopt : std::optional(Unescape(text))};
}

Result<std::vector<format::PartitionValue>> PartitionOf(std::string_view file_name) {
  std::vector<format::PartitionValue> values;
  const std::string_view folders = file_name.substr(0, file_name.rfind('/') + 1);
  for (const auto part : std::views::split(folders, '/')) {
    const std::string_view folder(part.begin(), part.end());
    std::optional<format::PartitionValue> value = ParsePartitionFolder(folder);
    if (!value) continue;
    if (const std::string all = value->column + value->text.value_or(""); Printable(all) != all) {
      return Fail(Code::kInvalid, "bad_partition",
                  "the folder '{}' does not unescape to printable UTF-8; rename it", folder);
    }
    if (std::ranges::any_of(values, [&](const format::PartitionValue& earlier) {
          return format::SameColumnName(earlier.column, value->column);
        })) {
      return Fail(Code::kInvalid, "bad_partition",
                  "two of its folders give a value for '{}'; rename one", value->column);
    }
    values.push_back(*std::move(value));
  }
  return values;
}

std::string InferPartitionType(std::span<const std::string_view> texts) {
  const auto plain_integer = [](std::string_view text) {
    const std::optional<int64_t> value = Number<int64_t>(text);
    return value && std::to_string(*value) == text;
  };
  const auto all = [&](auto accepts) {
    return std::ranges::all_of(texts, [&](auto text) { return text.empty() || accepts(text); });
  };
  if (std::ranges::all_of(texts, &std::string_view::empty)) return "VARCHAR";
  if (all(plain_integer)) return "BIGINT";
  if (all(ParseDays)) return "DATE";
  if (all(ParseNanos)) return "TIMESTAMP";
  return "VARCHAR";
}

bool IsPartitionType(std::string_view type) {
  return type == "VARCHAR" || type == "DATE" || type == "TIMESTAMP" || type == "BOOLEAN" ||
         RangeOf(type).has_value();
}

Result<format::TypedPartitionValue> ReadPartitionValue(format::PartitionValue value,
                                                       std::string_view type) {
  if (!value.text || (value.text->empty() && type != "VARCHAR")) {
    return format::TypedPartitionValue{{std::move(value.column), std::nullopt},
                                       format::Bounds::AllNull()};
  }
  const std::optional<format::Value> parsed = ParseValue(*value.text, type);
  if (!parsed) {
    return Fail(Code::kInvalid, "bad_partition",
                "its folder gives '{}' for the column '{}', which is {}; rename the folder",
                *value.text, value.column, type);
  }
  return format::TypedPartitionValue{std::move(value), {parsed, parsed, false, false, true}};
}

}  // namespace lacuna::publish
