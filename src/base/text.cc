#include "base/text.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/erase.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <boost/locale/utf.hpp>
#include <charconv>
#include <cmath>
#include <numeric>
#include <optional>
#include <vector>

#include "base/unicode.h"

namespace lacuna {
namespace {

struct Quantity {
  double number = 0;
  std::string_view unit;
};

std::string_view TakeWhile(std::string_view& text, std::string_view characters) {
  const std::string_view taken = text.substr(0, text.find_first_not_of(characters));
  text.remove_prefix(taken.size());
  return taken;
}

// Takes a number and the word after it off the front of lower-case `text`.
std::optional<Quantity> TakeQuantity(std::string_view& text) {
  TakeWhile(text, " ");
  const std::string_view digits = TakeWhile(text, "0123456789.");
  Quantity quantity;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), quantity.number);
  if (error != std::errc() || end != digits.end()) return std::nullopt;
  TakeWhile(text, " ");
  quantity.unit = TakeWhile(text, "abcdefghijklmnopqrstuvwxyz");
  TakeWhile(text, " ");
  return quantity;
}

std::optional<double> BytesPer(std::string_view unit) {
  if (unit.ends_with('b')) unit.remove_suffix(1);
  if (unit.empty()) return 1;
  const size_t power = std::string_view("kmgtp").find(unit.front());
  if (power == std::string_view::npos || (unit.size() > 1 && unit.substr(1) != "i")) {
    return std::nullopt;
  }
  return std::pow(unit.size() > 1 ? 1024 : 1000, power + 1);
}

std::optional<double> SecondsPer(std::string_view unit) {
  static constexpr auto kUnits =
      std::to_array<std::pair<std::string_view, double>>({{"ms", 1e-3},
                                                          {"s", 1},
                                                          {"sec", 1},
                                                          {"second", 1},
                                                          {"m", 60},
                                                          {"min", 60},
                                                          {"minute", 60},
                                                          {"h", 3600},
                                                          {"hr", 3600},
                                                          {"hour", 3600},
                                                          {"d", 86400},
                                                          {"day", 86400},
                                                          {"w", 604800},
                                                          {"week", 604800}});
  if (unit.size() > 2 && unit.ends_with('s')) unit.remove_suffix(1);
  for (const auto& [name, seconds] : kUnits) {
    if (name == unit) return seconds;
  }
  return std::nullopt;
}

size_t EditDistance(std::string_view from, std::string_view to) {
  std::vector<size_t> row(to.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : from) {
    size_t diagonal = row[0]++;
    for (size_t i = 1; i < row.size(); ++i) {
      const size_t replaced = diagonal + (letter == to[i - 1] ? 0 : 1);
      diagonal = std::exchange(row[i], std::min({replaced, row[i] + 1, row[i - 1] + 1}));
    }
  }
  return row.back();
}

bool IsPrintable(char32_t point) {
  const bool control = point < 0x20 || (point >= 0x7f && point < 0xa0);
  const bool reorders =
      (point >= 0x2028 && point <= 0x202e) || (point >= 0x2066 && point <= 0x2069);
  return !control && !reorders && point <= 0x10ffff;
}

std::string Escape(std::string_view text, std::string_view newline) {
  std::string escaped;
  for (const char* next = text.begin(); next != text.end();) {
    const char* const start = next;
    if (IsPrintable(boost::locale::utf::utf_traits<char>::decode(next, text.end()))) {
      escaped.append(start, next);
      continue;
    }
    next = start + 1;
    if (*start == '\n') {
      escaped += newline;
    } else if (*start == '\t') {
      escaped += "\\t";
    } else {
      escaped += std::format("\\x{:02x}", static_cast<unsigned char>(*start));
    }
  }
  return escaped;
}

}  // namespace

Result<uint64_t> ParseSize(std::string_view text) {
  const std::string lower = ToLower(text);
  std::string_view rest = lower;
  const auto quantity = TakeQuantity(rest);
  const auto scale = quantity ? BytesPer(quantity->unit) : std::nullopt;
  if (!quantity || !scale || !rest.empty() || quantity->number * *scale >= 0x1p63) {
    return Fail(Code::kInvalid, Reason::kBadSize,
                "'{}' is not a size; write one like 500G or 1.5 TiB", text);
  }
  return static_cast<uint64_t>(std::llround(quantity->number * *scale));
}

Result<Duration> ParseDuration(std::string_view text) {
  constexpr double kSecondsMax = 200.0 * 365 * 86400;
  if (text == "0") return Duration::zero();
  const std::string lower = ToLower(text);
  std::string_view rest = lower;
  double seconds = 0;
  bool after_hours = false;
  do {
    const auto quantity = TakeQuantity(rest);
    const auto scale = quantity ? SecondsPer(quantity->unit) : std::nullopt;
    if (!quantity || !scale || seconds + (quantity->number * *scale) > kSecondsMax) {
      return Fail(Code::kInvalid, Reason::kBadDuration,
                  "'{}' is not a length of time; write one like 90s, 12h or 7d", text);
    }
    // After hours, as in 1H30M, it can only be minutes.
    if (quantity->unit == "m" && text[quantity->unit.data() - lower.data()] == 'M' &&
        !after_hours) {
      return Fail(Code::kInvalid, Reason::kBadDuration,
                  "the M in '{}' could mean months or minutes; write days, as in 30d, or min",
                  text);
    }
    after_hours = quantity->unit.starts_with('h');
    seconds += quantity->number * *scale;
  } while (!rest.empty());
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

std::string FormatSize(uint64_t bytes) {
  if (bytes < 1000) return std::format("{} B", bytes);
  double scaled = static_cast<double>(bytes) / 1000;
  std::string_view prefixes = "KMGTPE";
  while (scaled >= 999.5) {
    scaled /= 1000;
    prefixes.remove_prefix(1);
  }
  return std::format("{:.3g} {}B", scaled, prefixes.front());
}

std::string FormatDuration(Duration duration) {
  const double seconds = Seconds(duration);
  if (seconds < 1) return std::format("{:.1f} ms", seconds * 1000);
  if (seconds < 120) return std::format("{:.1f} s", seconds);
  if (seconds < 7200) return std::format("{:.1f} min", seconds / 60);
  if (seconds < 172800) return std::format("{:.1f} h", seconds / 3600);
  return std::format("{:.1f} days", seconds / 86400);
}

std::string DecodeTextFile(std::string_view bytes) {
  std::string text = ToUtf8(bytes);
  boost::erase_all(text, "\xef\xbb\xbf");  // Joined files have a mark in the middle too.
  boost::replace_all(text, "\r\n", "\n");
  std::ranges::replace(text, '\r', '\n');
  return text;
}

std::string WithCommas(uint64_t number) {
  if (number < 1000) return std::to_string(number);
  return std::format("{},{:03}", WithCommas(number / 1000), number % 1000);
}

std::string Count(uint64_t count, std::string_view noun) {
  return std::format("{} {}{}", WithCommas(count), noun, count == 1 ? "" : "s");
}

size_t CountCharacters(std::string_view text) {
  return static_cast<size_t>(std::ranges::count_if(
      text, [](char byte) { return (static_cast<uint8_t>(byte) & 0xc0U) != 0x80U; }));
}

std::string ToLower(std::string_view text) {
  std::string lower(text);
  for (char& letter : lower) {
    if (letter >= 'A' && letter <= 'Z') letter += 'a' - 'A';
  }
  return lower;
}

std::string DidYouMean(std::string_view typed, std::span<const std::string> candidates) {
  const std::string lower = ToLower(typed);
  const std::string* nearest = nullptr;
  size_t distance_limit = std::max<size_t>(2, typed.size() / 2) + 1;
  for (const std::string& candidate : candidates) {
    if (const size_t distance = EditDistance(lower, ToLower(candidate));
        distance < distance_limit) {
      distance_limit = distance;
      nearest = &candidate;
    }
  }
  return nearest != nullptr ? std::format("; did you mean '{}'?", *nearest) : "";
}

std::string Printable(std::string_view text) { return Escape(text, "\\n"); }

std::string PrintableLines(std::string_view text) { return Escape(text, "\n"); }

}  // namespace lacuna
