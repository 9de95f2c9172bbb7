// What a mirror needs of its file system.
#pragma once

#include "base/file.h"
#include "base/result.h"

namespace lacuna::mirror {

// Fails with kInvalid (no_hole_punching) unless eviction could free space in this data folder,
// which must have been opened as a mirror.
Status CheckCanFreeSpace(FileSystem& file_system, const Path& folder);

}  // namespace lacuna::mirror
