#include "query/types/time/text.h"

#include <algorithm>
#include <charconv>
#include <cstdlib>
#include <format>
#include <set>

#include "duckdb/common/exception/conversion_exception.hpp"
#include "duckdb/common/types/time.hpp"
#include "query/types/time/digits.h"

namespace lacuna::query {
namespace {

using duck::Interval;
using duck::LogicalTypeId;
using format::Int128;
using std::string_view;

constexpr string_view kDigits = "0123456789";
constexpr size_t kMicroDigits = 6;
constexpr size_t kNanoDigits = 9;

// Takes from the front of `text` the longest run of `characters`.
string_view Take(string_view& text, string_view characters) {
  const string_view run = text.substr(0, text.find_first_not_of(characters));
  text.remove_prefix(run.size());
  return run;
}

// The nanoseconds in 0.`fraction` times `unit`, rounded down.
int64_t FractionOf(string_view fraction, int64_t unit) {
  Int128 nanos = 0;
  for (size_t i = fraction.size(); i-- > 0;)
    nanos = (nanos + (Int128{fraction[i] - '0'} * unit)) / 10;
  return static_cast<int64_t>(nanos);
}

std::optional<Int128> ParseInterval(string_view text) {
  duck::interval_t interval{};
  std::string error;
  if (!Interval::FromCString(text.data(), text.size(), interval, &error, false)) return {};
  return NanosOf(interval);
}

// Takes one "12.5 ms" or "01:02:03.4" from the front of `text`. Only the last term may be bare
// seconds, since "1 12:00:00" and "1-2" mean other things.
std::optional<Int128> TakeTerm(string_view& text) {
  const string_view signs = Take(text, "+-");
  if (signs.size() > 1) return std::nullopt;
  const int sign = signs == "-" ? -1 : 1;
  const string_view whole = Take(text, "0123456789:");
  const string_view fraction = Take(text, ".").empty() ? "" : Take(text, kDigits);
  Take(text, " ");
  if (whole.find(':') != string_view::npos) {
    const auto clock = ParseInterval(whole);
    if (!clock) return std::nullopt;
    return sign * (*clock + FractionOf(fraction, kSecondNanos));
  }
  const std::string unit(Take(text, "abcdefghijklmnopqrstuvwxyz"));
  Take(text, " ");
  if (unit.empty() && !text.empty()) return std::nullopt;
  int64_t count = 0;
  const auto unit_nanos = NamesNanoseconds(unit) ? 1 : ParseInterval("1 " + unit);
  if (!unit_nanos || *unit_nanos > kDayNanos ||
      std::from_chars(whole.data(), whole.data() + whole.size(), count).ec != std::errc{}) {
    return std::nullopt;
  }
  return sign * ((count * *unit_nanos) + FractionOf(fraction, static_cast<int64_t>(*unit_nanos)));
}

}  // namespace

int64_t LastDigitsOfText(string_view text) {
  const size_t point = text.find('.');
  if (point == string_view::npos) return 0;
  text.remove_prefix(point + 1);
  return FractionOf(Take(text, kDigits), kSecondNanos) % kNanosPerMicro;
}

std::string WithLastDigits(string_view text, int64_t digits) {
  const size_t seconds_end = text.find(':') + string_view(":mm:ss").size();
  string_view rest = text.substr(seconds_end);
  Take(rest, ".");
  std::string fraction = std::format("{:0<{}}{:0{}}", Take(rest, kDigits), kMicroDigits, digits,
                                     kNanoDigits - kMicroDigits);
  fraction.erase(fraction.find_last_not_of('0') + 1);
  return std::format("{}.{}{}", text.substr(0, seconds_end), fraction, rest);
}

bool IsFinerThan(const std::string& text, const duck::LogicalType& type) {
  if (IsNanos(type) || NanoType(type) == nullptr) return false;
  if (type.id() != LogicalTypeId::INTERVAL) return LastDigitsOfText(text) != 0;
  const auto nanos = ParseDuration(text);
  return nanos && (*nanos % kNanosPerMicro != 0 || !ParseInterval(text));
}

std::optional<std::string> OnWallClock(string_view text, const Zone& zone) {
  const size_t colon = text.find(':');
  if (colon == string_view::npos ||
      text.find_first_not_of("0123456789:. ", colon) == string_view::npos) {
    return std::nullopt;
  }
  duck::timestamp_t time;
  bool has_offset = false;
  duck::string_t name(nullptr, 0);
  if (duck::Timestamp::TryConvertTimestampTZ(text.data(), text.size(), time, true, has_offset,
                                             name) != duck::TimestampCastResult::SUCCESS) {
    if (colon > 2) return std::nullopt;
    throw duck::ConversionException(
        "'%s' has more than a time of day; give a date with an offset, or leave the offset out",
        std::string(text));
  }
  if (!has_offset && name.Empty()) return std::nullopt;
  const int64_t seconds = FloorDivide(time.value, Interval::MICROS_PER_SEC);
  int64_t shift = 0;
  if (!has_offset) shift = -Zone::Named(name.GetString()).OffsetOfLocal(seconds);
  shift += zone.SpanAt(seconds + shift).offset;
  const std::string local = duck::Timestamp::ToString(
      duck::timestamp_t(Shifted(time.value, Int128{shift} * Interval::MICROS_PER_SEC)));
  const int64_t digits = LastDigitsOfText(text);
  return digits == 0 || local.find(':') == std::string::npos ? local
                                                             : WithLastDigits(local, digits);
}

std::optional<Int128> ParseDuration(const std::string& text) {
  const std::string lower = duck::StringUtil::Lower(text);
  string_view rest = lower;
  Take(rest, " ");
  if (rest == "infinity" || rest == "-infinity")
    return rest[0] == '-' ? -kInfiniteTime : kInfiniteTime;
  Int128 sum = 0;
  do {
    const auto term = TakeTerm(rest);
    if (!term) return ParseInterval(text);
    sum += *term;
  } while (!rest.empty() && rest != "ago");
  return rest.empty() ? sum : -sum;
}

bool HasMonths(const std::string& text) {
  duck::interval_t interval{};
  std::string error;
  return Interval::FromCString(text.data(), text.size(), interval, &error, false) &&
         interval.months != 0;
}

std::string DurationText(int64_t nanos) {
  if (IsInfinite(nanos)) return nanos > 0 ? "infinity" : "-infinity";
  const int64_t hours = std::abs(nanos / kHourNanos);
  const int64_t rest = std::abs(nanos % kHourNanos);
  std::string clock = duck::Time::ToString(duck::dtime_t(rest / kNanosPerMicro));
  if (LastDigits(rest) != 0) clock = WithLastDigits(clock, LastDigits(rest));
  return std::format("{}{:02}{}", nanos < 0 ? "-" : "", hours, clock.substr(clock.find(':')));
}

Int128 NanosOf(const duck::interval_t& interval) {
  const Int128 days = (Int128{interval.months} * Interval::DAYS_PER_MONTH) + interval.days;
  return (days * kDayNanos) + (Int128{interval.micros} * kNanosPerMicro);
}

bool NamesNanoseconds(const std::string& unit) {
  static const std::set<string_view> kNames = {"ns", "nsec", "nsecs", "nanosecond", "nanoseconds"};
  return kNames.contains(duck::StringUtil::Lower(unit));
}

}  // namespace lacuna::query
