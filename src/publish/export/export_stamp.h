// `lacuna export` gives all its files one time of modification, whose digits below the millisecond
// are fixed. So the time tells the files of one export from those of another, and from copies that
// have lost their times.
#pragma once

#include <cstdint>

#include "base/clock.h"

namespace lacuna::publish {

inline constexpr int64_t kNanosPerMilli = 1'000'000;
inline constexpr int64_t kExportStampDigits = 271'900;  // NTFS keeps times to 100 nanoseconds.

// Both are in nanoseconds since 1970.
inline int64_t NewExportStamp() {
  return (WallMicros() / 1000 * kNanosPerMilli) + kExportStampDigits;
}
inline bool IsExportStamp(int64_t time) { return time % kNanosPerMilli == kExportStampDigits; }

}  // namespace lacuna::publish
