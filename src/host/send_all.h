// Writes to a socket from a thread that may block.
#pragma once

#include <span>
#include <string_view>

namespace lacuna::host {

inline constexpr int kNoStallLimit = -1;

// Returns false, perhaps after sending some, if the other side has gone or makes no room in time.
bool SendAll(int socket, std::span<const std::string_view> parts, int stall_milliseconds_max);

}  // namespace lacuna::host
