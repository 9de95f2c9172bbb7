// Trading the tightness of bounds for size. A result always covers all that its argument did.
#pragma once

#include <cstddef>
#include <string_view>

#include "format/bounds.h"

namespace lacuna::format {

inline constexpr size_t kBoundBytesMax = 64;

size_t SharedPrefixLength(std::string_view a, std::string_view b);

// Whether the ends are of one kind, in order and not NaN.
bool HasSoundEnds(const Bounds& bounds);

// Drops unsound ends, and cuts strings to kBoundBytesMax.
Bounds MakeStorable(Bounds bounds);

// Also keeps, of doubles and strings, only a few digits past those that the two ends share.
Bounds RoundOutwards(Bounds bounds);

}  // namespace lacuna::format
