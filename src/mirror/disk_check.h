// What a mirror needs of its file system.
#pragma once

#include "base/file.h"
#include "base/result.h"

namespace lacuna::mirror {

// Fails with kInvalid (no_hole_punching) unless eviction could free space in this data folder,
// which must have been opened as a mirror.
Status CheckCanFreeSpace(FileSystem& file_system, const Path& folder);

// Whether the file system that has the folder, or will have it, keeps an extent's space until all
// of it has been punched, as btrfs does. A file's count of blocks does not show that space.
bool FreesWholeExtents(const Path& folder);

// Empty if the folder's file system has no fixed number of them.
std::optional<uint64_t> FreeInodes(const Path& folder);

// How many sparse files the process can afford to keep open, by its present limit. A written file
// is synced before it is closed, so a fill that goes to and fro among more pays a sync for each
// chunk.
size_t DescriptorsToSpare();

}  // namespace lacuna::mirror
