// How much memory this process holds.
#pragma once

#include <cstdint>

namespace lacuna {

// What the kernel counts as resident. It is 0 without /proc, and under a sanitizer, whose own
// memory would be most of it. Allocates nothing, and takes about a microsecond. Thread-safe.
uint64_t ResidentBytes();

}  // namespace lacuna
