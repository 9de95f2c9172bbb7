// Days since 1970, in the calendars and periods that writers use.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace lacuna::mend {

inline constexpr int64_t kDayMicros = int64_t{86'400} * 1'000'000;
// 1582-10-15. Before it, Spark's legacy calendar is the Julian one.
inline constexpr int64_t kFirstGregorianDay = -141'427;

// Rounds down.
inline int64_t FloorDivide(int64_t value, int64_t by) {
  return (value / by) - static_cast<int64_t>(value % by < 0);
}

// The day that has the same year, month and day in today's calendar as `day` has in the legacy one.
int64_t FromLegacyCalendar(int64_t day);

// "2026-01-05", and "09:30:00.5".
std::string DateText(int64_t day);
std::string TimeText(int64_t nanos);

// As pandas prints the period. Empty for a frequency whose text would be unclear, or is unknown.
std::optional<std::string> PeriodText(std::string_view frequency, int64_t ordinal);

}  // namespace lacuna::mend
