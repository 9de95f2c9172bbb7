// What a byte costs the host that reads it, in picoseconds. They are fixed, so that equal data has
// equal chunks wherever it is published. journal/encodings-by-seconds.md has the measurements.
#pragma once

#include <cstdint>

namespace lacuna::mend {

// For each stored byte: a link of 10 Gbit/s, and the work to receive, check, write and read it.
inline constexpr uint64_t kFetchPicos = 3000;

// For each byte that a codec gives back.
inline constexpr uint64_t kSnappyPicos = 500;  // and LZ4
inline constexpr uint64_t kZstdPicos = 1000;
inline constexpr uint64_t kGzipPicos = 3000;  // and Brotli

}  // namespace lacuna::mend
