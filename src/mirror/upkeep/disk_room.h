// How large a mirror could become where it lies.
#pragma once

#include <cstdint>

#include "base/file.h"

namespace lacuna::mirror {

// The `held_bytes` that the mirror in `folder` has, and what it could add before its disk or a
// quota is full. It knows this user's quota on a local disk, and that of a btrfs subvolume. The
// kernel tells of no others, as on NFS, unless they show in the disk's free space.
Result<uint64_t> RoomOnDisk(FileSystem& file_system, const Path& folder, uint64_t held_bytes);

}  // namespace lacuna::mirror
