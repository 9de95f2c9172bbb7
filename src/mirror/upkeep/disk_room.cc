#include "mirror/upkeep/disk_room.h"

#include <fcntl.h>
#include <linux/btrfs.h>
#include <linux/btrfs_tree.h>
#include <linux/quota.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <boost/uuid/uuid.hpp>
#include <boost/uuid/uuid_io.hpp>
#include <format>
#include <fstream>

namespace lacuna::mirror {
namespace {

// The number of quotactl_fd, which Linux has had since 5.14 and older headers lack.
constexpr int kQuotactlFd = 443;

struct Quota {
  uint64_t limit_bytes = 0;  // 0 if there is none
  uint64_t used_bytes = 0;
};

Quota QuotaOfUser(int folder) {
  if_dqblk usage{};
  if (::syscall(kQuotactlFd, folder, QCMD(uint32_t{Q_GETQUOTA}, USRQUOTA), ::geteuid(), &usage) !=
      0)
    return {};
  // A soft limit is enforced too, once it has been passed for some days.
  const uint64_t blocks = usage.dqb_bsoftlimit != 0 ? usage.dqb_bsoftlimit : usage.dqb_bhardlimit;
  return {blocks * QIF_DQBLKSIZE, usage.dqb_curspace};
}

// btrfs lets only root ask for a quota, but shows it to everyone in /sys.
Quota QuotaOfSubvolume(int folder) {
  btrfs_ioctl_fs_info_args disk{};
  btrfs_ioctl_ino_lookup_args subvolume{.objectid = BTRFS_FIRST_FREE_OBJECTID};
  if (::ioctl(folder, BTRFS_IOC_FS_INFO, &disk) != 0 ||
      ::ioctl(folder, BTRFS_IOC_INO_LOOKUP, &subvolume) != 0) {
    return {};
  }
  boost::uuids::uuid id{};
  std::ranges::copy(disk.fsid, id.begin());
  const Path group = std::format("/sys/fs/btrfs/{}/qgroups/0_{}", to_string(id), subvolume.treeid);
  Quota quota;
  std::ifstream(group / "max_referenced") >> quota.limit_bytes;
  std::ifstream(group / "referenced") >> quota.used_bytes;
  return quota;
}

}  // namespace

Result<uint64_t> RoomOnDisk(FileSystem& file_system, const Path& folder, uint64_t held_bytes) {
  LACUNA_ASSIGN(const DiskSpace space, file_system.Space(folder));
  uint64_t room = space.free_bytes + held_bytes;
  const int descriptor = ::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return room;
  for (const Quota quota : {QuotaOfUser(descriptor), QuotaOfSubvolume(descriptor)}) {
    if (quota.limit_bytes == 0) continue;
    // btrfs counts new bytes some seconds late, so it may know of fewer than are held.
    const uint64_t of_others = quota.used_bytes - std::min(quota.used_bytes, held_bytes);
    room = std::min(room, quota.limit_bytes - std::min(quota.limit_bytes, of_others));
  }
  ::close(descriptor);
  return room;
}

}  // namespace lacuna::mirror
