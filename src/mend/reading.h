// A table knows a file by the id of its mended form, which depends on the release that mended it.
#pragma once

#include <cstdint>

namespace lacuna::mend {

// Reading a file as 0.2.0 or 0.5.0 did, mistakes and all, finds the id that a table may have it
// under. Oldest first.
enum class Reading : uint8_t { kOfRelease2, kOfRelease5, kToday };

}  // namespace lacuna::mend
