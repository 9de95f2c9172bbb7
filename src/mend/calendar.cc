#include "mend/calendar.h"

#include <algorithm>
#include <array>
#include <format>

namespace lacuna::mend {
namespace {

// Years here start on 1 March, so that a leap day is the last of its year, and the months before it
// are the same in both calendars. std::chrono stops at the year 32767, which Spark does not.
constexpr int64_t kGregorianYearZero = -719'468;
constexpr int64_t kJulianYearZero = -719'470;

int64_t GregorianYearStart(int64_t year) {
  return kGregorianYearZero + (365 * year) + FloorDivide(year, 4) - FloorDivide(year, 100) +
         FloorDivide(year, 400);
}

std::string ClockText(int64_t ordinal, int64_t per_day, size_t length) {
  const int64_t day = FloorDivide(ordinal, per_day);
  const int64_t nanos = (ordinal - (day * per_day)) * (kDayMicros * 1000 / per_day);
  return DateText(day) + " " + TimeText(nanos).substr(0, length);
}

}  // namespace

int64_t FromLegacyCalendar(int64_t day) {
  if (day >= kFirstGregorianDay) return day;
  const int64_t year = FloorDivide((4 * (day - kJulianYearZero)) + 3, 1461);
  const int64_t year_start = kJulianYearZero + (365 * year) + FloorDivide(year, 4);
  // A 29 February that today's calendar lacks becomes 1 March, as in Spark.
  return GregorianYearStart(year) + (day - year_start);
}

std::string DateText(int64_t day) {
  int64_t year = FloorDivide((day - kGregorianYearZero) * 400, 146'097) + 1;
  while (GregorianYearStart(year) > day) --year;
  const int64_t in_year = day - GregorianYearStart(year);
  const int64_t month = ((5 * in_year) + 2) / 153;
  return std::format("{:04}-{:02}-{:02}", year + (month / 10), ((month + 2) % 12) + 1,
                     in_year - (((153 * month) + 2) / 5) + 1);
}

std::string TimeText(int64_t nanos) {
  const int64_t seconds = nanos / 1'000'000'000;
  std::string text = std::format("{:02}:{:02}:{:02}.{:09}", seconds / 3600, seconds / 60 % 60,
                                 seconds % 60, nanos % 1'000'000'000);
  text.erase(text.find_last_not_of('0') + 1);
  if (text.back() == '.') text.pop_back();
  return text;
}

std::optional<std::string> PeriodText(std::string_view frequency, int64_t ordinal) {
  constexpr int64_t kOrdinalMax = int64_t{1} << 40;
  if (ordinal > kOrdinalMax || ordinal < -kOrdinalMax) return std::nullopt;
  const auto year = [&](int64_t parts) { return 1970 + FloorDivide(ordinal, parts); };
  const auto part = [&](int64_t parts) { return ordinal - (FloorDivide(ordinal, parts) * parts); };
  if (frequency == "Y-DEC" || frequency == "A-DEC") return std::format("{:04}", year(1));
  if (frequency == "Q-DEC") return std::format("{:04}Q{}", year(4), part(4) + 1);
  if (frequency == "M") return std::format("{:04}-{:02}", year(12), part(12) + 1);
  if (frequency == "D") return DateText(ordinal);
  if (frequency == "h" || frequency == "H") return ClockText(ordinal, 24, 5);
  if (frequency == "min" || frequency == "T") return ClockText(ordinal, 1440, 5);
  if (frequency == "s" || frequency == "S") return ClockText(ordinal, 86'400, 8);
  constexpr auto kWeeks = std::to_array<std::string_view>(
      {"W-SUN", "W-MON", "W-TUE", "W-WED", "W-THU", "W-FRI", "W-SAT"});
  const auto* week = std::ranges::find(kWeeks, frequency);
  if (week == kWeeks.end()) return std::nullopt;
  const int64_t last_day = (7 * ordinal) - 4 + (week - kWeeks.begin());
  return DateText(last_day - 6) + "/" + DateText(last_day);
}

}  // namespace lacuna::mend
