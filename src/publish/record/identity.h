// What a user's file keeps when it moves.
#pragma once

#include <cstdint>
#include <format>

#include "base/hash.h"
#include "publish/input/staged_file.h"

namespace lacuna::publish {

// See rules::Coming. An inode alone may pass to the next file, and a copy may keep the time.
inline uint64_t IdentityOf(const StagedFile& file) {
  return FastHash(std::format("{} {}", file.stamp.inode, file.stamp.modified_nanos));
}

}  // namespace lacuna::publish
