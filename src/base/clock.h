// Waits are measured on the monotonic clock. The wall clock only labels things, since it can jump.
#pragma once

#include <chrono>
#include <cstdint>
#include <stop_token>
#include <string>

namespace lacuna {

using Clock = std::chrono::steady_clock;
using Duration = Clock::duration;
using Deadline = Clock::time_point;

inline Deadline After(Duration wait) { return Clock::now() + wait; }
inline double Seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// Microseconds since 1970, UTC.
int64_t WallMicros();
// As in "2027-01-05T09:30:00Z".
std::string FormatWallMicros(int64_t micros);

// Returns false if it was stopped before the time was up.
bool SleepFor(Duration wait, const std::stop_token& stop);

// A wait drawn evenly from half to one and a half times `mean`.
Duration Jitter(Duration mean);

}  // namespace lacuna
