// The revision of a table's retention counts eras of the roster, and within one, milliseconds.
#pragma once

#include <cstdint>

namespace lacuna::net {

inline constexpr int64_t kRevisionEraMs = int64_t{1} << 43U;  // It lasts until the year 2248.

// No earlier than the change that made the revision, since 1970. Releases before 0.2.0 counted
// changes instead, which gives a time before any commit.
constexpr int64_t RevisionTimeMs(uint64_t revision) {
  return static_cast<int64_t>(revision % kRevisionEraMs);
}

}  // namespace lacuna::net
