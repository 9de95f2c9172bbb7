#include "query/postgres/input.h"

#include <cerrno>
#include <cmath>
#include <cstdlib>
#include <format>
#include <map>
#include <utility>

#include "base/text.h"
#include "duckdb/common/exception/conversion_exception.hpp"
#include "query/postgres/zone_names.h"
#include "query/types/file_types.h"
#include "query/types/time/digits.h"
#include "query/types/time/text.h"

namespace lacuna::query::postgres {
namespace {

using duck::LogicalType;
using duck::LogicalTypeId;
using std::string_view;
using Spelled = std::optional<std::string>;

constexpr string_view kDigits = "0123456789";
constexpr string_view kLetters = "abcdefghijklmnopqrstuvwxyz";
constexpr string_view kSpaces = " \t\n\r\v\f";

// Takes from the front of `text` the longest run of `characters`.
string_view Take(string_view& text, string_view characters) {
  const string_view run = text.substr(0, text.find_first_not_of(characters));
  text.remove_prefix(run.size());
  return run;
}

string_view Trimmed(string_view text) {
  Take(text, kSpaces);
  return text.substr(0, text.find_last_not_of(kSpaces) + 1);
}

Spelled Integer(string_view text) {
  string_view rest = text;
  if (Take(rest, "+-").size() > 1 || Take(rest, kDigits).empty() || !rest.empty()) return {};
  return std::string(text);
}

Spelled Boolean(string_view text) {
  const std::string word = ToLower(text);
  const auto begins = [&](string_view whole) { return !word.empty() && whole.starts_with(word); };
  if (begins("true") || begins("yes") || word == "on" || word == "1") return "true";
  if (begins("false") || begins("no") || word == "off" || word == "of" || word == "0")
    return "false";
  return {};
}

Spelled Bytes(string_view text) {
  std::string escaped;
  if (text.starts_with("\\x")) {
    for (text.remove_prefix(2); Take(text, kSpaces), !text.empty(); text.remove_prefix(2)) {
      if (text.size() < 2) return {};
      escaped.append("\\x").append(text.substr(0, 2));
    }
    return escaped;
  }
  while (!text.empty()) {
    int byte = static_cast<uint8_t>(text[0]);
    size_t length = text.starts_with("\\\\") ? 2 : 1;
    if (byte == '\\' && length == 1) {
      length = 4;
      if (text.size() < length || text.find_first_not_of("01234567", 1) < length) return {};
      byte = std::stoi(std::string(text.substr(1, 3)), nullptr, 8);
    }
    if (byte > 0xff) return {};
    escaped += std::format("\\x{:02x}", byte);
    text.remove_prefix(length);
  }
  return escaped;
}

// Only with the year first and in full, which every DateStyle reads alike. Empty if there is none.
std::string TakeDate(string_view& text) {
  string_view rest = text;
  const string_view year = Take(rest, kDigits);
  if (year.size() == 8) {
    text = rest;
    return std::format("{}-{}-{}", year.substr(0, 4), year.substr(4, 2), year.substr(6));
  }
  if (year.size() < 4 || year == "0000" || Take(rest, "-/").size() != 1) return "";
  const string_view month = Take(rest, kDigits);
  if (Take(rest, "-/").size() != 1) return "";
  const string_view day = Take(rest, kDigits);
  text = rest;
  return std::format("{}-{}-{}", year, month, day);
}

// A type without a zone ignores the one in its text.
Spelled Moment(string_view text, const LogicalType& type) {
  std::string lower = ToLower(text);
  if (lower == "infinity" || lower == "-infinity" || lower == "epoch") return lower;
  if (lower == "+infinity") return "infinity";
  std::string date = TakeDate(text);
  const bool has_era = lower.ends_with(" bc");
  if (has_era) text.remove_suffix(std::min<size_t>(3, text.size()));
  if (has_era || text.starts_with(" (BC)")) date += " (BC)";
  if (text.starts_with(" (BC)")) text.remove_prefix(5);
  if (text.size() > 1 && (text[0] == 'T' || text[0] == 't')) text.remove_prefix(1);
  Take(text, kSpaces);
  std::string clock(Take(text, "0123456789:."));
  const auto colons = std::ranges::count(clock, ':');
  // In 10:30.5 PostgreSQL sees minutes and seconds.
  if (!clock.empty() && colons != 2 && (colons != 1 || clock.find('.') != std::string::npos))
    return {};
  if (colons == 1) clock += ":00";
  Take(text, kSpaces);
  std::string zone(text);
  if (text.starts_with('+') || text.starts_with('-')) {
    const auto east = ParseOffset(text);
    if (!east) return {};
    zone = std::format("{}{:02}:{:02}", *east < 0 ? '-' : '+', std::abs(*east) / 3600,
                       std::abs(*east) / 60 % 60);
    if (*east % 60 != 0) zone += std::format(":{:02}", std::abs(*east) % 60);
  } else if (!text.empty()) {
    zone = ZoneForEngine(text);
    Zone::Named(zone);  // Or else PM would pass for a zone, and be dropped.
    zone = zone == "UTC" ? "+00:00" : ' ' + zone;
  }
  const LogicalTypeId id = MicroType(type).id();
  if (id == LogicalTypeId::TIME) return clock.empty() ? Spelled() : clock;
  if (date.empty()) return {};
  if (id == LogicalTypeId::DATE) return date;
  return std::format("{} {}{}", date, clock.empty() ? "00:00:00" : clock,
                     id == LogicalTypeId::TIMESTAMP_TZ ? zone : "");
}

struct Unit {
  int months = 0;
  int days = 0;
  long double micros = 0;
};

std::optional<Unit> UnitNamed(string_view name) {
  static const std::map<string_view, Unit> kUnits = {
      {" ns nsec nsecs nanosecond nanoseconds ", {.micros = 0.001L}},
      {" us usec usecs microsecond microseconds ", {.micros = 1}},
      {" ms msec msecs millisecond milliseconds ", {.micros = 1000}},
      {" s sec secs second seconds ", {.micros = 1'000'000}},
      {" m min mins minute minutes ", {.micros = 60'000'000}},
      {" h hr hrs hour hours ", {.micros = 3'600'000'000}},
      {" d day days ", {.days = 1}},
      {" w week weeks ", {.days = 7}},
      {" mon mons month months ", {.months = 1}},
      {" quarter quarters ", {.months = 3}},
      {" y yr yrs year years ", {.months = 12}},
      {" dec decs decade decades ", {.months = 120}},
      {" c cent century centuries ", {.months = 1200}},
      {" mil mils millennium millennia ", {.months = 12'000}}};
  for (const auto& [names, unit] : kUnits) {
    if (names.find(std::format(" {} ", name)) != string_view::npos) return unit;
  }
  return std::nullopt;
}

// Sums whole numbers, which a long double holds exactly.
struct Span {
  long double months = 0;
  long double days = 0;
  long double micros = 0;

  // A fraction of a year is rounded to months. Other fractions spill into days and time.
  void Add(long double count, const Unit& unit) {
    const long double in_months = count * unit.months;
    const long double whole = unit.months >= 12 ? std::rint(in_months) : std::trunc(in_months);
    const long double in_days = count * unit.days + (unit.months < 12 ? in_months - whole : 0) * 30;
    const long double in_micros = std::rint(in_days * duck::Interval::MICROS_PER_DAY);
    const long double whole_days = std::trunc(in_micros / duck::Interval::MICROS_PER_DAY);
    months += whole;
    days += whole_days;
    micros += in_micros - whole_days * duck::Interval::MICROS_PER_DAY;
    micros += std::rint(count * unit.micros);
  }
};

std::optional<long double> TakeNumber(string_view& text) {
  const std::string digits(Take(text, "0123456789."));
  if (digits.size() > 40 || digits.find_first_of(kDigits) == std::string::npos ||
      std::ranges::count(digits, '.') > 1) {
    return std::nullopt;
  }
  return std::stold(digits);
}

// Takes one "-1.5 days" or "01:02:03.4". In ISO 8601, M is months until the T.
bool TakeTerm(string_view& text, bool in_iso_date, Span& span) {
  const string_view signs = Take(text, "+-");
  const int sign = signs == "-" ? -1 : 1;
  const auto count = TakeNumber(text);
  if (!count || signs.size() > 1) return false;
  if (Take(text, ":").empty()) {
    Take(text, kSpaces);
    const string_view name = Take(text, kLetters);
    const auto unit = UnitNamed(name.empty() && text.empty() ? "s"
                                : in_iso_date && name == "m" ? "mon"
                                                             : name);
    if (unit) span.Add(sign * *count, *unit);
    return unit.has_value();
  }
  const auto minutes = TakeNumber(text);
  const auto seconds = Take(text, ":").empty() ? 0 : TakeNumber(text);
  if (!minutes || !seconds || *minutes != std::trunc(*minutes) || *minutes >= 60) return false;
  span.Add(sign * (*count * 3600 + *minutes * 60 + *seconds), {.micros = 1'000'000});
  return true;
}

Spelled Interval(string_view text) {
  // Nanoseconds are Lacuna's own.
  if (ParseDuration(std::string(text)).value_or(0) % kNanosPerMicro != 0) return std::string(text);
  std::string lower = ToLower(text);
  const bool iso = lower.starts_with('p');
  if (const size_t t = lower.find('t'); iso && t != std::string::npos) lower[t] = '|';
  string_view rest = lower;
  Take(rest, iso ? "p" : "@ ");
  Span span;
  for (bool in_iso_date = iso; true;) {
    if (iso && !Take(rest, "|").empty()) in_iso_date = false;
    if (!TakeTerm(rest, in_iso_date, span)) return {};
    Take(rest, " ,");
    if (rest.empty() || rest == "ago") break;
  }
  const int sign = rest.empty() ? 1 : -1;
  return std::format("{:.0f} months {:.0f} days {:.0f} microseconds", sign * span.months + 0,
                     sign * span.days + 0, sign * span.micros + 0);
}

// The engine would read 1e400 as infinity, and 1e-400 as zero.
std::string InRange(std::string text, const LogicalType& type) {
  errno = 0;
  const double number = type.id() == LogicalTypeId::FLOAT ? std::strtof(text.c_str(), nullptr)
                                                          : std::strtod(text.c_str(), nullptr);
  if (errno != ERANGE || (number != 0 && std::isfinite(number))) return text;
  throw duck::OutOfRangeException("\"%s\" is out of range for type %s", text.substr(0, 100),
                                  type.ToString());
}

[[noreturn]] void NotAnArray(string_view text) {
  throw duck::ConversionException("\"%s\" is not an array of one dimension, such as {1,2}",
                                  std::string(text.substr(0, 100)));
}

}  // namespace

bool NeedsRespelling(const LogicalType& type) {
  if (type == DurationType() || type.id() == LogicalTypeId::TIME_TZ) return false;
  return type.IsIntegral() || type.IsFloating() || type.IsTemporal() || IsNanos(type) ||
         type.id() == LogicalTypeId::TIMESTAMP_TZ || type.id() == LogicalTypeId::INTERVAL ||
         type.id() == LogicalTypeId::BOOLEAN || type.id() == LogicalTypeId::BLOB;
}

std::string Respell(string_view text, const LogicalType& type) {
  if (!NeedsRespelling(type)) return std::string(text);
  if (type.IsFloating()) return InRange(std::string(text), type);
  const string_view bare = Trimmed(text);
  Spelled spelled;
  const char* example = "2027-01-05 09:30:00";
  if (type.id() == LogicalTypeId::BLOB) {
    spelled = Bytes(text);
    example = "\\x01ff";
  } else if (type.id() == LogicalTypeId::BOOLEAN) {
    spelled = Boolean(bare);
    example = "true";
  } else if (type.id() == LogicalTypeId::INTERVAL) {
    spelled = Interval(bare);
    example = "1 day 02:30:00";
  } else if (type.IsIntegral()) {
    spelled = Integer(bare);
    example = "42, or cast it to NUMERIC";
  } else {
    spelled = Moment(bare, type);
  }
  if (spelled) return *std::move(spelled);
  throw duck::ConversionException("invalid input syntax for type %s: \"%s\"; write it as in %s",
                                  type.ToString(), std::string(text.substr(0, 100)), example);
}

std::vector<std::optional<std::string>> ArrayItems(string_view text) {
  text = Trimmed(text);
  if (!text.starts_with('{') || !text.ends_with('}')) NotAnArray(text);
  std::vector<std::optional<std::string>> items;
  std::string item;
  size_t kept = 0;  // The item's length without spaces at its end.
  bool in_quotes = false;
  bool quoted = false;
  for (size_t i = 1; i < text.size(); ++i) {
    const char c = text[i];
    const bool is_space = kSpaces.find(c) != string_view::npos;
    if (c == '"') {
      in_quotes = !in_quotes;
      quoted = true;
    } else if (c == '\\' || in_quotes) {
      item += c == '\\' ? text[++i] : c;
      kept = item.size();
      quoted = true;
    } else if (c == '{' || (c == '}' && i + 1 < text.size())) {
      break;
    } else if (c == ',' || c == '}') {
      item.resize(kept);
      if (item.empty() && !quoted && c == '}' && items.empty()) return items;
      if (item.empty() && !quoted) break;
      items.push_back(!quoted && ToLower(item) == "null" ? std::nullopt : std::optional(item));
      if (c == '}') return items;
      item.clear();
      kept = 0;
      quoted = false;
    } else if (!is_space || !item.empty()) {
      item += c;
      if (!is_space) kept = item.size();
    }
  }
  NotAnArray(text);
}

std::string ZoneForEngine(string_view name) {
  Result<std::string> zone = EngineZoneOrAbbreviation(name);
  if (!zone.ok()) throw duck::ConversionException(zone.error().message);
  return *std::move(zone);
}

}  // namespace lacuna::query::postgres
