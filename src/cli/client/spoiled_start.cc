#include "cli/client/spoiled_start.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <array>
#include <atomic>

namespace lacuna::cli {
namespace {

// An open quote, and a byte that no UTF-8 has.
constexpr std::string_view kSpoiler = "\"\377unfinished";

// FUSE_SUPER_MAGIC, which older kernels' headers lack.
constexpr int kFuseMagic = 0x65735546;

std::array<char, kSpoiler.size()> true_bytes;
off_t place = 0;
std::atomic<size_t> bytes_spoiled = 0;

bool Overwrite(std::string_view bytes) {
  for (off_t offset = place; !bytes.empty();) {
    const ssize_t written = ::pwrite(STDOUT_FILENO, bytes.data(), bytes.size(), offset);
    if (written <= 0) return false;
    bytes.remove_prefix(written);
    offset += written;
  }
  return true;
}

// A file that is open for appending takes every write at its end. A mounted bucket may give up the
// whole upload at a write elsewhere, so that can't be tried out. Buckets are mounted with FUSE, and
// sandboxes pass such mounts on with 9P.
bool CanBeOverwritten() {
  struct statfs disk{};
  return (::fcntl(STDOUT_FILENO, F_GETFL) & O_APPEND) == 0 &&
         ::fstatfs(STDOUT_FILENO, &disk) == 0 && disk.f_type != kFuseMagic &&
         disk.f_type != V9FS_MAGIC;
}

}  // namespace

Status WriteSpoiled(std::string_view piece, const std::function<Status(std::string_view)>& write) {
  place = ::lseek(STDOUT_FILENO, 0, SEEK_CUR);
  LACUNA_TRY(write(piece));
  if (place < 0 || !CanBeOverwritten() ||
      ::lseek(STDOUT_FILENO, 0, SEEK_CUR) != place + std::ssize(piece)) {
    return {};
  }
  bytes_spoiled = piece.copy(true_bytes.data(), true_bytes.size());
  Overwrite(kSpoiler.substr(0, bytes_spoiled));
  return {};
}

bool RestoreStart() {
  if (!Overwrite({true_bytes.data(), bytes_spoiled})) return false;
  bytes_spoiled = 0;
  return true;
}

}  // namespace lacuna::cli
