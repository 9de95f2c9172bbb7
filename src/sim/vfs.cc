#include "sim/vfs.h"

#include <sqlite3.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "base/mutex.h"

namespace lacuna::sim {
namespace {

// What the connections to one database share in memory: the index of its log, and the locks on it.
struct LogIndex {
  Mutex mutex;
  std::deque<std::vector<char>> regions LACUNA_GUARDED_BY(mutex);
  // For each lock, its holders, and whether theirs is exclusive.
  std::array<std::map<const sqlite3_file*, bool>, SQLITE_SHM_NLOCK> locks LACUNA_GUARDED_BY(mutex);
};

struct OpenFile : sqlite3_file {
  FileSystem* file_system = nullptr;
  std::unique_ptr<File> file;
  Path path;
  bool sync_folder = false;
  int keeps_log = 0;
  std::shared_ptr<LogIndex> index;
};

OpenFile& Self(sqlite3_file* file) { return *static_cast<OpenFile*>(file); }
FileSystem& SystemOf(sqlite3_vfs* vfs) { return *static_cast<FileSystem*>(vfs->pAppData); }

int CodeOf(const Status& status, int failure) {
  if (status.ok()) return SQLITE_OK;
  return status.error().code == Code::kNoSpace ? SQLITE_FULL : failure;
}

int Close(sqlite3_file* file) {
  std::destroy_at(&Self(file));
  return SQLITE_OK;
}

int Size(sqlite3_file* file, sqlite3_int64* size) {
  const Result<FileInfo> info = Self(file).file->Stat();
  if (info.ok()) *size = static_cast<sqlite3_int64>(info->size);
  return CodeOf(info.status(), SQLITE_IOERR_FSTAT);
}

int Read(sqlite3_file* file, void* buffer, int length, sqlite3_int64 offset) {
  sqlite3_int64 size = 0;
  if (Size(file, &size) != SQLITE_OK) return SQLITE_IOERR_READ;
  const std::span bytes(static_cast<char*>(buffer), static_cast<size_t>(length));
  const auto present = static_cast<size_t>(std::clamp<sqlite3_int64>(size - offset, 0, length));
  if (present > 0 && !Self(file).file->Read(offset, bytes.first(present)).ok()) {
    return SQLITE_IOERR_READ;
  }
  std::ranges::fill(bytes.subspan(present), '\0');
  return present < bytes.size() ? SQLITE_IOERR_SHORT_READ : SQLITE_OK;
}

int Write(sqlite3_file* file, const void* bytes, int length, sqlite3_int64 offset) {
  const std::string_view view(static_cast<const char*>(bytes), length);
  return CodeOf(Self(file).file->Write(offset, view), SQLITE_IOERR_WRITE);
}

int Truncate(sqlite3_file* file, sqlite3_int64 size) {
  return CodeOf(Self(file).file->Resize(size), SQLITE_IOERR_TRUNCATE);
}

int Sync(sqlite3_file* file, int /*flags*/) {
  OpenFile& self = Self(file);
  if (!self.file->Sync().ok()) return SQLITE_IOERR_FSYNC;
  // As SQLite's own VFS does: once for a journal or a log, and ignoring failure.
  if (std::exchange(self.sync_folder, false)) {
    std::ignore = self.file_system->SyncDirectory(self.path.parent_path());
  }
  return SQLITE_OK;
}

int Control(sqlite3_file* file, int operation, void* argument) {
  if (operation != SQLITE_FCNTL_PERSIST_WAL) return SQLITE_NOTFOUND;
  int& keeps_log = *static_cast<int*>(argument);
  if (keeps_log >= 0) Self(file).keeps_log = keeps_log;
  keeps_log = Self(file).keeps_log;
  return SQLITE_OK;
}

LogIndex& IndexOf(sqlite3_file* file) {
  static Mutex mutex;
  static std::map<std::pair<FileSystem*, Path>, std::weak_ptr<LogIndex>> indexes;
  OpenFile& self = Self(file);
  if (self.index) return *self.index;
  const MutexLock lock(mutex);
  std::erase_if(indexes, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<LogIndex>& shared = indexes[{self.file_system, self.path}];
  self.index = shared.lock();
  if (!self.index) shared = self.index = std::make_shared<LogIndex>();
  return *self.index;
}

int MapIndex(sqlite3_file* file, int region, int bytes, int extend, void volatile** memory) {
  LogIndex& index = IndexOf(file);
  const MutexLock lock(index.mutex);
  while (extend != 0 && std::ssize(index.regions) <= region) index.regions.emplace_back(bytes);
  *memory = region < std::ssize(index.regions) ? index.regions[region].data() : nullptr;
  return SQLITE_OK;
}

int LockIndex(sqlite3_file* file, int first, int count, int flags) {
  LogIndex& index = IndexOf(file);
  const MutexLock lock(index.mutex);
  const bool takes = (flags & SQLITE_SHM_LOCK) != 0;
  const bool exclusive = (flags & SQLITE_SHM_EXCLUSIVE) != 0;
  const auto locks = std::span(index.locks).subspan(first, count);
  for (const auto& holders : locks) {
    for (const auto& [holder, holds_alone] : holders) {
      if (takes && holder != file && (exclusive || holds_alone)) return SQLITE_BUSY;
    }
  }
  for (auto& holders : locks) {
    holders.erase(file);
    if (takes) holders.emplace(file, exclusive);
  }
  return SQLITE_OK;
}

int UnmapIndex(sqlite3_file* file, int /*remove*/) {
  LockIndex(file, 0, SQLITE_SHM_NLOCK, SQLITE_SHM_UNLOCK);
  Self(file).index.reset();
  return SQLITE_OK;
}

constexpr sqlite3_io_methods kMethods = {
    .iVersion = 2,
    .xClose = Close,
    .xRead = Read,
    .xWrite = Write,
    .xTruncate = Truncate,
    .xSync = Sync,
    .xFileSize = Size,
    .xLock = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xUnlock = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xCheckReservedLock =
        [](sqlite3_file*, int* reserved) {
          *reserved = 0;
          return SQLITE_OK;
        },
    .xFileControl = Control,
    .xSectorSize = [](sqlite3_file*) { return 4096; },
    .xDeviceCharacteristics = [](sqlite3_file*) { return SQLITE_IOCAP_POWERSAFE_OVERWRITE; },
    .xShmMap = MapIndex,
    .xShmLock = LockIndex,
    .xShmBarrier = [](sqlite3_file* file) { const MutexLock fence(IndexOf(file).mutex); },
    .xShmUnmap = UnmapIndex,
};

int Open(sqlite3_vfs* vfs, const char* name, sqlite3_file* file, int flags, int* out_flags) {
  file->pMethods = nullptr;
  // Database keeps temporary files in memory.
  if (name == nullptr) return SQLITE_CANTOPEN;
  const bool create = (flags & SQLITE_OPEN_CREATE) != 0;
  auto opened = SystemOf(vfs).Open(name, create ? OpenMode::kCreate : OpenMode::kWrite);
  if (!opened.ok()) return SQLITE_CANTOPEN;
  OpenFile& self = *std::construct_at(static_cast<OpenFile*>(file));
  self.pMethods = &kMethods;
  self.file_system = &SystemOf(vfs);
  self.file = std::move(*opened);
  self.path = name;
  self.sync_folder = create && (flags & (SQLITE_OPEN_MAIN_JOURNAL | SQLITE_OPEN_WAL)) != 0;
  if (out_flags != nullptr) *out_flags = flags;
  return SQLITE_OK;
}

int Delete(sqlite3_vfs* vfs, const char* name, int sync_folder) {
  if (!SystemOf(vfs).Remove(name).ok()) return SQLITE_IOERR_DELETE;
  if (sync_folder == 0) return SQLITE_OK;
  return CodeOf(SystemOf(vfs).SyncDirectory(Path(name).parent_path()), SQLITE_IOERR_DIR_FSYNC);
}

// As in SQLite's own VFS, an empty file counts as absent.
int Access(sqlite3_vfs* vfs, const char* name, int /*flags*/, int* exists) {
  const Result<FileInfo> info = SystemOf(vfs).Stat(name);
  *exists = info.ok() && info->size > 0 ? 1 : 0;
  return SQLITE_OK;
}

int FullPathname(sqlite3_vfs* /*vfs*/, const char* name, int capacity, char* out) {
  sqlite3_snprintf(capacity, out, "%s", name);
  return SQLITE_OK;
}

}  // namespace

struct Vfs::Registration {
  std::string name;
  sqlite3_vfs vfs{};
};

Vfs::Vfs(FileSystem& file_system) : registration_(std::make_unique<Registration>()) {
  static std::atomic<uint64_t> count = 0;
  registration_->name = "lacuna-sim-" + std::to_string(++count);
  const sqlite3_vfs& real = *sqlite3_vfs_find(nullptr);
  registration_->vfs = {.iVersion = 1,
                        .szOsFile = sizeof(OpenFile),
                        .mxPathname = real.mxPathname,
                        .zName = registration_->name.c_str(),
                        .pAppData = &file_system,
                        .xOpen = Open,
                        .xDelete = Delete,
                        .xAccess = Access,
                        .xFullPathname = FullPathname,
                        .xRandomness = real.xRandomness,
                        .xSleep = real.xSleep,
                        .xCurrentTime = real.xCurrentTime};
  LACUNA_CHECK(sqlite3_vfs_register(&registration_->vfs, 0) == SQLITE_OK);
}

Vfs::~Vfs() { sqlite3_vfs_unregister(&registration_->vfs); }

const char* Vfs::name() const { return registration_->name.c_str(); }

}  // namespace lacuna::sim
