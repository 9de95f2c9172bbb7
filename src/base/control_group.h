// The limits that a container or a systemd unit puts on this process.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/file.h"

namespace lacuna {

// Each is the lowest of the process's control group and those above it, of version 1 or 2.
struct GroupLimits {
  std::optional<uint64_t> memory_bytes;
  std::optional<size_t> cores;  // a quota, rounded up
};

// `root` is the folder that has proc/ and sys/.
GroupLimits ReadGroupLimits(const Path& root = "/");

}  // namespace lacuna
