#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

#include "base/clock.h"

namespace lacuna::net {

struct Tuning {
  using microseconds = std::chrono::microseconds;  // NOLINT(readability-identifier-naming)
  using milliseconds = std::chrono::milliseconds;  // NOLINT(readability-identifier-naming)
  using seconds = std::chrono::seconds;            // NOLINT(readability-identifier-naming)

#define LACUNA_KNOB(type, name, value) type name = value;
#include "net/schedule/tuning_list.h"
#undef LACUNA_KNOB
};

inline constexpr Tuning kTuning;
// How often a download is looked at.
inline constexpr Duration kTick = std::chrono::milliseconds(10);

}  // namespace lacuna::net
