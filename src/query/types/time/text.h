// The parts of times' and durations' text that DuckDB drops.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "format/bounds.h"
#include "query/duck.h"
#include "query/types/time/zone.h"

namespace lacuna::query {

// The seventh to ninth digits of the fraction in a time's text.
int64_t LastDigitsOfText(std::string_view text);
// `text` is a time of day or a timestamp, to the microsecond and perhaps with an offset.
std::string WithLastDigits(std::string_view text, int64_t digits);

// Whether reading `text` as a timestamp, time or interval of `type` would drop digits.
bool IsFinerThan(const std::string& text, const duck::LogicalType& type);

// If `text` is a timestamp with an offset or a zone's name, what the clocks of `zone` show at that
// instant. Throws duckdb::ConversionException if it has an offset but no date, or a bad name.
std::optional<std::string> OnWallClock(std::string_view text, const Zone& zone);

// Reads all that an INTERVAL does, and nanoseconds. A month is 30 days.
std::optional<format::Int128> ParseDuration(const std::string& text);
// Whether `text` is an INTERVAL with months or years.
bool HasMonths(const std::string& text);
// As an INTERVAL of hours is written, such as 30:00:00. It has no days, which a reader would add to
// a time by the calendar.
std::string DurationText(int64_t nanos);
// The length by which DuckDB compares intervals.
format::Int128 NanosOf(const duck::interval_t& interval);

// "ns", "nanosecond" or the like, in any case.
bool NamesNanoseconds(const std::string& unit);

}  // namespace lacuna::query
