// DuckDB works out the differences of 32-bit values in 64 bits, and Arrow refuses any of over 32.
#pragma once

#include <cstdint>

#include "base/file.h"
#include "format/footer.h"

namespace lacuna::publish {

enum class WideDifferences : uint8_t {
  kNone,
  kLikely,
  // Lacuna made the file, so a chunk of widely spread values may be DuckDB's or Arrow's.
  kUnknown,
};

WideDifferences WideDifferencesOf(const format::Footer& footer);

// Whether Arrow can decode each such chunk of the file.
bool ArrowReadsDifferences(const Path& path);

}  // namespace lacuna::publish
