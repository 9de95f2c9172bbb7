// How much memory this process holds.
#pragma once

#include <cstdint>

namespace lacuna {

// What the kernel counts as resident, or 0 without /proc. Allocates nothing, and takes about a
// microsecond. Thread-safe.
uint64_t ResidentBytes();

}  // namespace lacuna
