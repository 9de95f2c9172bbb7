// How a value of nanoseconds splits into microseconds and three more digits, and is joined again.
#pragma once

#include <algorithm>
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

// Outside the years 1677 to 2262 the result is infinite, so `ts < DATE '9999-12-31'` is true.
// plan/far_times.h keeps it out of values.
inline int64_t Saturate(format::Int128 nanos) {
  return static_cast<int64_t>(std::clamp<format::Int128>(nanos, -kInfiniteTime, kInfiniteTime));
}

inline int64_t Shifted(int64_t time, format::Int128 by) {
  return IsInfinite(time) ? time : Saturate(time + by);
}

inline int64_t JoinDigits(int64_t micros, int64_t digits) {
  return Saturate((format::Int128{micros} * kNanosPerMicro) + digits);
}

// Each of `micros`, with the last digits of the same row of `nanos`.
void JoinVectors(duck::Vector& micros, duck::Vector& nanos, duck::Vector& result,
                 duck::idx_t count);

}  // namespace lacuna::query
