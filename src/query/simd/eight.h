// Eight integers in one vector, for the loops that the compiler would not find by itself.
#pragma once

#include <cstdint>

namespace lacuna::query::simd {

using Eight [[gnu::vector_size(32)]] = uint32_t;
inline constexpr Eight kLanes = {0, 1, 2, 3, 4, 5, 6, 7};

// out[i] = from[places[i]]. A vector is passed by reference, since its place in a call would differ
// between processors.
inline void Pick(const Eight& from, const Eight& places, Eight& out) {
#ifdef __clang__
  out = __builtin_shufflevector(from, places);
#else
  out = __builtin_shuffle(from, places);
#endif
}

}  // namespace lacuna::query::simd
