// How a value of nanoseconds splits into microseconds and three more digits, and is joined again.
#pragma once

#include <array>
#include <cstdint>
#include <limits>

#include "query/duck.h"
#include "query/types/bound_values.h"

namespace lacuna::query {

inline constexpr int64_t kMilliNanos = 1'000'000;
inline constexpr int64_t kSecondNanos = 1'000'000'000;
inline constexpr int64_t kMinuteNanos = 60 * kSecondNanos;
inline constexpr int64_t kHourNanos = 60 * kMinuteNanos;
inline constexpr int64_t kDayNanos = 24 * kHourNanos;

// TIMESTAMP_NS and TIMESTAMPTZ_NS.
std::array<duck::LogicalType, 2> NanoTimestampTypes();
// Those, TIME_NS and DURATION.
std::array<duck::LogicalType, 4> NanoTypes();

// One of NanoTypes, or DuckDB's own TIMESTAMP_NS or TIME_NS.
bool IsNanos(const duck::LogicalType& type);
// The type that holds the microseconds of `type`, or `type` if it is not of nanoseconds.
duck::LogicalType MicroType(const duck::LogicalType& type);
// The reverse, also for coarser timestamps. Null if the type has no such relative.
const duck::LogicalType* NanoType(const duck::LogicalType& type);

// Every timestamp type uses the largest integer, and its negation, for infinity.
inline constexpr int64_t kInfiniteTime = std::numeric_limits<int64_t>::max();

inline bool IsInfinite(int64_t time) { return time == kInfiniteTime || time == -kInfiniteTime; }

inline int64_t FloorMod(int64_t number, int64_t period) {
  const int64_t rest = number % period;
  return rest < 0 ? rest + period : rest;
}

inline int64_t FloorDivide(int64_t number, int64_t period) {
  return (number / period) - (number % period < 0 ? 1 : 0);
}

inline int64_t LastDigits(int64_t nanos) {
  return IsInfinite(nanos) ? 0 : FloorMod(nanos, kNanosPerMicro);
}

inline int64_t FloorToMicros(int64_t nanos) {
  return IsInfinite(nanos) ? nanos : FloorDivide(nanos, kNanosPerMicro);
}

// Whether it is a finite time of the years 1677 to 2262, or a duration of up to 292 years.
inline bool FitsNanos(format::Int128 nanos) {
  return nanos > -kInfiniteTime && nanos < kInfiniteTime;
}

// For a result that does not fit.
inline constexpr const char* kFarTimeMessage =
    "a time that meets nanoseconds is outside the years 1677 to 2262; cast the nanoseconds to "
    "TIMESTAMPTZ or TIMESTAMP, or write 'infinity' for an open end";
inline constexpr const char* kLongDurationMessage =
    "a DURATION holds at most 292 years; for more, cast the times to TIMESTAMPTZ or TIMESTAMP";

// These three throw where a finite time would leave the years that nanoseconds hold.
inline int64_t NearTime(format::Int128 nanos) {
  if (!FitsNanos(nanos)) throw duck::OutOfRangeException(kFarTimeMessage);
  return static_cast<int64_t>(nanos);
}

inline int64_t Shifted(int64_t time, format::Int128 by) {
  return IsInfinite(time) ? time : NearTime(time + by);
}

inline int64_t JoinDigits(int64_t micros, int64_t digits) {
  return IsInfinite(micros) ? micros : NearTime((format::Int128{micros} * kNanosPerMicro) + digits);
}

// Each of `micros`, with the last digits of the same row of `nanos`.
void JoinVectors(duck::Vector& micros, duck::Vector& nanos, duck::Vector& result,
                 duck::idx_t count);

}  // namespace lacuna::query
