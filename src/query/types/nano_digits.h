// How a value of nanoseconds splits into microseconds and three more digits, and is joined again.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>

#include "query/duck.h"
#include "query/types/bound_values.h"

namespace lacuna::query {

// TIMESTAMP_NS or TIME_NS, under any alias.
bool IsNanos(const duck::LogicalType& type);
// The type that holds the microseconds of `type`, or `type` if it is not of nanoseconds.
duck::LogicalType MicroType(const duck::LogicalType& type);
// The reverse.
const duck::LogicalType& NanoType(const duck::LogicalType& micros);

// Every timestamp type uses the largest integer, and its negation, for infinity.
inline constexpr int64_t kInfiniteTime = std::numeric_limits<int64_t>::max();

inline bool IsInfinite(int64_t time) { return time == kInfiniteTime || time == -kInfiniteTime; }

inline int64_t FloorMod(int64_t number, int64_t period) {
  return ((number % period) + period) % period;
}

inline int64_t LastDigits(int64_t nanos) {
  return IsInfinite(nanos) ? 0 : FloorMod(nanos, kNanosPerMicro);
}

inline int64_t FloorToMicros(int64_t nanos) {
  if (IsInfinite(nanos)) return nanos;
  return (nanos / kNanosPerMicro) - (nanos % kNanosPerMicro < 0 ? 1 : 0);
}

// Outside the years 1677 to 2262 the result is infinite, so `ts < DATE '9999-12-31'` is true.
inline int64_t JoinDigits(int64_t micros, int64_t digits) {
  const format::Int128 nanos = (format::Int128{micros} * kNanosPerMicro) + digits;
  return static_cast<int64_t>(std::clamp<format::Int128>(nanos, -kInfiniteTime, kInfiniteTime));
}

// Each of `micros`, with the last digits of the same row of `nanos`.
void JoinVectors(duck::Vector& micros, duck::Vector& nanos, duck::Vector& result,
                 duck::idx_t count);

}  // namespace lacuna::query
