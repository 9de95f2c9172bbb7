#include "base/file.h"

#include <cerrno>
#include <system_error>

#include "base/text.h"

namespace lacuna {
namespace {

Path ParentOf(const Path& path) { return path.has_parent_path() ? path.parent_path() : "."; }

}  // namespace

Result<std::string> File::ReadString(uint64_t offset, size_t length) const {
  std::string bytes(length, '\0');
  LACUNA_TRY(Read(offset, bytes));
  return bytes;
}

Status FileSystem::MakeDirectories(const Path& directory) {
  const Path parent = ParentOf(directory);
  // Even a parent that exists may be the unsynced work of a process that died before it got here.
  if (parent != directory && !Stat(directory).ok()) {
    const Status made = MakeDirectories(parent);
    if (!made.ok() && (made.error().code != Code::kDenied || !Stat(parent).ok())) return made;
  }
  LACUNA_TRY(MakeDirectory(directory));
  // Synced even if it existed: a process may have died between making and syncing it.
  return SyncDirectory(parent);
}

Result<std::string> FileSystem::ReadFile(const Path& path) {
  LACUNA_ASSIGN(const auto file, Open(path, OpenMode::kRead));
  LACUNA_ASSIGN(const FileInfo info, file->Stat());
  // Far more than any file that is meant to be read whole.
  constexpr uint64_t kBytesMax = uint64_t{1} << 30;
  if (info.size > kBytesMax) {
    return Fail(Code::kInvalid, Reason::kTooLarge, "{} has more than {}; is it the right file?",
                path.string(), FormatSize(kBytesMax));
  }
  return file->ReadString(0, info.size);
}

Status FileSystem::WriteFile(const Path& path, std::string_view bytes) {
  const Path temporary = Path(path) += ".tmp";
  LACUNA_ASSIGN(const auto file, Open(temporary, OpenMode::kReplace));
  LACUNA_TRY(file->Write(0, bytes));
  LACUNA_TRY(file->Sync());
  LACUNA_TRY(Rename(temporary, path));
  return SyncDirectory(ParentOf(path));
}

Error SystemError(int error_number, std::string_view verb, const Path& path) {
  const auto fail = [&](Code code, Reason::Known reason, std::string_view advice = "") {
    return Fail(code, reason, "can't {} {}: {}{}", verb, path.string(),
                std::generic_category().message(error_number), advice);
  };
  switch (error_number) {
    case ENOSPC:
      return fail(Code::kNoSpace, Reason::kDiskFull);
    case EDQUOT:
      return fail(Code::kNoSpace, Reason::kDiskFull,
                  "; free space or raise the quota, and give a host a disk_budget that fits in it");
    case EFBIG:
      return fail(Code::kIo, Reason::kDiskError,
                  "; raise the process's limit on file size (ulimit -f), or use a file system that "
                  "takes larger files");
    case ENOENT:
      return fail(Code::kNotFound, Reason::kNoSuchFile);
    case EACCES:
    case EPERM:
      return fail(Code::kDenied, Reason::kPermissionDenied);
    default:
      return fail(Code::kIo, Reason::kDiskError);
  }
}

}  // namespace lacuna
