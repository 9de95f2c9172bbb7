#pragma once

#include <cstdint>

#include "net/schedule/tuning.h"

namespace lacuna::fill {

// Whether a fill fetches a piece itself though another, on its host or at its site, has ordered it.
inline bool Overtakes(const net::Tuning& tuning, uint64_t fill_bytes, uint64_t other_bytes) {
  return other_bytes >= tuning.large_fill_bytes &&
         other_bytes / tuning.overtaking_ratio >= fill_bytes;
}

}  // namespace lacuna::fill
