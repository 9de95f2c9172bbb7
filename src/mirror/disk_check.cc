#include "mirror/disk_check.h"

#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>

namespace lacuna::mirror {
namespace {

struct statfs FileSystemOf(const Path& folder) {
  struct statfs system{};
  Path existing = std::filesystem::absolute(folder);
  while (::statfs(existing.c_str(), &system) != 0 && existing.has_relative_path()) {
    existing = existing.parent_path();
  }
  return system;
}

}  // namespace

Status CheckCanFreeSpace(FileSystem& file_system, const Path& folder) {
  constexpr uint64_t kProbeBytes = 4096;
  const Path path = folder / "mirror" / "lacuna-probe";
  const auto probe = file_system.Open(path, OpenMode::kReplace);
  // A host must start on a full disk, since only it can make room.
  if (!probe.ok()) return probe.error().code == Code::kNoSpace ? Status() : probe.status();
  LACUNA_TRY(file_system.Remove(path));
  const Status punched = (*probe)->PunchHole(0, kProbeBytes);
  if (punched.ok() || punched.error().code == Code::kNoSpace) return {};
  return Fail(Code::kInvalid, Reason::kNoHolePunching,
              "the file system of {} can't punch holes, so nothing could ever be evicted ({}); put "
              "`data` on a local one such as ext4 or XFS",
              folder.string(), punched.error().message);
}

bool FreesWholeExtents(const Path& folder) {
  return FileSystemOf(folder).f_type == BTRFS_SUPER_MAGIC;
}

std::optional<uint64_t> FreeInodes(const Path& folder) {
  const struct statfs system = FileSystemOf(folder);
  return system.f_files == 0 ? std::nullopt : std::optional<uint64_t>(system.f_ffree);
}

size_t DescriptorsToSpare() {
  constexpr size_t kShare = 16;
  constexpr size_t kDescriptorsMin = 64;
  constexpr size_t kDescriptorsMax = 1024;
  return std::clamp(static_cast<size_t>(::sysconf(_SC_OPEN_MAX)) / kShare, kDescriptorsMin,
                    kDescriptorsMax);
}

}  // namespace lacuna::mirror
