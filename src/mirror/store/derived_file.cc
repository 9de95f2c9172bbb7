#include "mirror/store/derived_file.h"

#include <utility>

namespace lacuna::mirror {

DerivedFile::DerivedFile(FileSystem& file_system, Path path)
    : file_system_(file_system), path_(std::move(path)) {
  if (const Result<FileInfo> info = file_system_.Stat(path_); info.ok()) bytes_ = info->size;
}

std::string DerivedFile::Read(uint64_t bytes_max) const {
  if (bytes_ == 0 || bytes_ > bytes_max) return {};
  Result<std::string> bytes = file_system_.ReadFile(path_);
  return bytes.ok() ? *std::move(bytes) : std::string();
}

Status DerivedFile::Write(std::string_view bytes, uint64_t epoch) {
  const MutexLock lock(mutex_);
  if (epoch != epoch_) return {};
  // Emptying the old file in place would make ext4 write the new bytes out at once.
  LACUNA_TRY(RemoveLocked());
  if (bytes.empty()) return {};
  LACUNA_ASSIGN(const auto file, file_system_.Open(path_, OpenMode::kCreate));
  bytes_ = bytes.size();
  return file->Write(0, bytes);
}

Status DerivedFile::RemoveLocked() {
  if (bytes_ == 0) return {};
  LACUNA_TRY(file_system_.Remove(path_));
  bytes_ = 0;
  return {};
}

Status DerivedFile::Remove() {
  const MutexLock lock(mutex_);
  return RemoveLocked();
}

Status DerivedFile::Erase() {
  const MutexLock lock(mutex_);
  ++epoch_;
  if (bytes_ == 0) return {};
  LACUNA_TRY(RemoveLocked());
  return file_system_.SyncDirectory(path_.parent_path());
}

}  // namespace lacuna::mirror
