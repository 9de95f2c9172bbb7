#include "host/pool/desks.h"

#include <filesystem>
#include <tuple>
#include <utility>

#include "base/file.h"

namespace lacuna::host {
namespace {

constexpr uint64_t kDesksKept = 8;

bool IsEmptied(const Path& folder) {
  const Result<std::vector<std::string>> names = PosixFileSystem().List(folder);
  if (!names.ok()) return names.error().code == Code::kNotFound;
  std::error_code error;
  for (const std::string& name : *names) {
    if (!error) std::filesystem::remove_all(folder / name, error);
  }
  return !error;
}

}  // namespace

Desks::Desks(WorkerSettings settings) : settings_(std::move(settings)) {
  while (last_ < kDesksKept) {
    free_.insert(++last_);
    // A worker makes its folder if that is absent.
    std::ignore = PosixFileSystem().MakeDirectory(settings_.FolderOf(last_));
  }
}

uint64_t Desks::Take() {
  const MutexLock lock(mutex_);
  return free_.empty() ? ++last_ : free_.extract(free_.begin()).value();
}

void Desks::Clear(uint64_t desk) {
  const Path folder = settings_.FolderOf(desk);
  // The next worker may be another user's. The host's next start empties the folder too.
  if (!IsEmptied(folder)) return;
  if (desk > kDesksKept) {
    std::ignore = PosixFileSystem().Remove(folder);
    return;
  }
  const MutexLock lock(mutex_);
  free_.insert(desk);
}

}  // namespace lacuna::host
