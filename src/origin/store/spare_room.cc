#include "origin/store/spare_room.h"

#include <algorithm>

#include "base/bytes.h"

namespace lacuna::origin {
namespace {

constexpr std::string_view kName = "spare-room";
constexpr uint64_t kSpareBytes = 2 << 20;
constexpr uint64_t kPartBytes = 128 << 10;
constexpr uint64_t kPlentyBytes = 2 * kSpareBytes;

uint64_t BytesKeptFrom(Spender spender) {
  if (spender == Spender::kFrees) return 0;
  return spender == Spender::kReleases ? kSpareBytes / 4 : kSpareBytes / 2;
}

}  // namespace

Status KeepSpareRoom(FileSystem& file_system, const Path& folder) {
  const Result<FileInfo> info = file_system.Stat(folder / kName);
  if (info && info->size == kSpareBytes) return {};
  LACUNA_ASSIGN(const DiskSpace space, file_system.Space(folder));
  if (space.free_bytes < kPlentyBytes) return {};
  LACUNA_ASSIGN(const auto file, file_system.Open(folder / kName, OpenMode::kCreate));
  return file->Write(0, RandomBytes(kSpareBytes));  // No file system can compress these.
}

bool YieldSpareRoom(FileSystem& file_system, const Path& folder, Spender spender) {
  const Result<FileInfo> info = file_system.Stat(folder / kName);
  if (!info || info->size <= BytesKeptFrom(spender)) return false;
  const auto file = file_system.Open(folder / kName, OpenMode::kCreate);
  return file && (*file)->Resize(info->size - std::min(info->size, kPartBytes)) && (*file)->Sync();
}

void YieldRoomToStart(FileSystem& file_system, const Path& folder) {
  for (;;) {
    const Result<DiskSpace> space = file_system.Space(folder);
    if (!space || space->free_bytes >= kPartBytes) return;
    if (!YieldSpareRoom(file_system, folder, Spender::kFrees)) return;
  }
}

}  // namespace lacuna::origin
