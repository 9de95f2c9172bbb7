// The file seam over Linux system calls.
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>

#include "base/file.h"
#include "base/handed_files.h"

namespace lacuna {
namespace {

Status Checked(int64_t returned, std::string_view verb, const Path& path) {
  if (returned < 0) return SystemError(errno, verb, path);
  return {};
}

FileInfo ToFileInfo(const struct stat& info) {
  return {.size = static_cast<uint64_t>(info.st_size),
          .allocated_bytes = static_cast<uint64_t>(info.st_blocks) * S_BLKSIZE,
          .modified_nanos = (info.st_mtim.tv_sec * 1'000'000'000) + info.st_mtim.tv_nsec,
          .is_directory = S_ISDIR(info.st_mode)};
}

off_t Offset(uint64_t value) { return static_cast<off_t>(value); }

bool IsOnTmpfs(int descriptor) {
  struct statfs info{};
  return ::fstatfs(descriptor, &info) == 0 && info.f_type == TMPFS_MAGIC;
}

class PosixFile final : public File {
 public:
  PosixFile(int descriptor, Path path) : descriptor_(descriptor), path_(std::move(path)) {}
  PosixFile(const PosixFile&) = delete;
  PosixFile& operator=(const PosixFile&) = delete;
  ~PosixFile() override { ::close(descriptor_); }

  Status Read(uint64_t offset, std::span<char> buffer) const override {
    while (!buffer.empty()) {
      const ssize_t count =
          TEMP_FAILURE_RETRY(::pread(descriptor_, buffer.data(), buffer.size(), Offset(offset)));
      LACUNA_TRY(Checked(count, "read", path_));
      if (count == 0) {
        return Fail(Code::kCorrupt, Reason::kShortFile, "{} ends before byte {}", path_.string(),
                    offset + buffer.size());
      }
      buffer = buffer.subspan(count);
      offset += count;
    }
    return {};
  }

  bool ReadIfCached(uint64_t offset, std::span<char> buffer) const override {
    const iovec target{.iov_base = buffer.data(), .iov_len = buffer.size()};
    ssize_t count = ::preadv2(descriptor_, &target, 1, Offset(offset), RWF_NOWAIT);
    // tmpfs refuses the flag, and has no disk to wait for.
    if (count < 0 && errno == EOPNOTSUPP && IsOnTmpfs(descriptor_)) {
      count = ::preadv(descriptor_, &target, 1, Offset(offset));
    }
    return count == std::ssize(buffer);
  }

  Status Write(uint64_t offset, std::string_view bytes) override {
    while (!bytes.empty()) {
      const ssize_t count =
          TEMP_FAILURE_RETRY(::pwrite(descriptor_, bytes.data(), bytes.size(), Offset(offset)));
      LACUNA_TRY(Checked(count, "write", path_));
      bytes.remove_prefix(count);
      offset += count;
    }
    return {};
  }

  Status Resize(uint64_t size) override {
    return Checked(::ftruncate(descriptor_, Offset(size)), "resize", path_);
  }

  Status PunchHole(uint64_t offset, uint64_t length) override {
    if (length == 0) return {};
    return Checked(::fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                               Offset(offset), Offset(length)),
                   "free space in", path_);
  }

  // Without a WAIT flag the call leaves write errors for the next Sync to report.
  void StartWriteBack(uint64_t offset, uint64_t length) override {
    ::sync_file_range(descriptor_, Offset(offset), Offset(length), SYNC_FILE_RANGE_WRITE);
  }

  Status Sync() override {
    LACUNA_TRY(Checked(::fdatasync(descriptor_), "sync", path_));
    // A mounted bucket may ignore a sync, and store the file or fail only when a descriptor of it
    // is closed. The destructor could not report that.
    const int copy = ::fcntl(descriptor_, F_DUPFD_CLOEXEC, 0);
    return copy < 0 ? Status() : Checked(::close(copy), "sync", path_);
  }
  Status SyncAll() { return Checked(::fsync(descriptor_), "sync", path_); }

  Status Lock() override {
    const int returned = ::flock(descriptor_, LOCK_EX | LOCK_NB);
    if (returned < 0 && errno == EWOULDBLOCK) {
      return Fail(Code::kConflict, Reason::kLocked, "another process holds {}", path_.string());
    }
    return Checked(returned, "lock", path_);
  }

  Result<FileInfo> Stat() const override {
    struct stat info{};
    LACUNA_TRY(Checked(::fstat(descriptor_, &info), "examine", path_));
    return ToFileInfo(info);
  }

 private:
  int descriptor_;
  Path path_;
};

Result<std::unique_ptr<PosixFile>> OpenWithFlags(const Path& path, int flags) {
  const int descriptor = ::open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR);
  LACUNA_TRY(Checked(descriptor, "open", path));
  return std::make_unique<PosixFile>(descriptor, path);
}

int FlagsFor(OpenMode mode) {
  switch (mode) {
    case OpenMode::kRead:
      return O_RDONLY;
    case OpenMode::kWrite:
      return O_RDWR;
    case OpenMode::kCreate:
      return O_RDWR | O_CREAT;
    case OpenMode::kReplace:
      return O_RDWR | O_CREAT | O_TRUNC;
  }
  Abort("unknown open mode");
}

class Posix final : public FileSystem {
 public:
  Result<std::unique_ptr<File>> Open(const Path& path, OpenMode mode) override {
    LACUNA_ASSIGN(auto file, OpenWithFlags(path, FlagsFor(mode)));
    return file;
  }

  Result<FileInfo> Stat(const Path& path) override {
    struct stat info{};
    LACUNA_TRY(Checked(::stat(path.c_str(), &info), "examine", path));
    return ToFileInfo(info);
  }

  Result<std::vector<std::string>> List(const Path& directory) override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) return SystemError(error.value(), "list", directory);
    return names;
  }

  Status MakeDirectory(const Path& directory) override {
    const int returned = ::mkdir(directory.c_str(), S_IRWXU);
    if (returned < 0 && errno == EEXIST) return {};
    return Checked(returned, "make the folder", directory);
  }

  Status Rename(const Path& from, const Path& to) override {
    return Checked(::rename(from.c_str(), to.c_str()), "rename", from);
  }

  Status Remove(const Path& path) override {
    const int returned = std::remove(path.c_str());
    if (returned < 0 && errno == ENOENT) return {};
    return Checked(returned, "remove", path);
  }

  Status SyncDirectory(const Path& directory) override {
    LACUNA_ASSIGN(const auto folder, OpenWithFlags(directory, O_RDONLY | O_DIRECTORY));
    return folder->SyncAll();
  }

  Result<DiskSpace> Space(const Path& path) override {
    std::error_code error;
    const std::filesystem::space_info space = std::filesystem::space(path, error);
    if (error) return SystemError(error.value(), "measure the disk of", path);
    return DiskSpace{.total_bytes = space.capacity, .free_bytes = space.available};
  }

  const char* SqliteVfs() override { return nullptr; }
};

}  // namespace

std::unique_ptr<File> AdoptFile(int descriptor, Path name) {
  return std::make_unique<PosixFile>(descriptor, std::move(name));
}

FileSystem& PosixFileSystem() {
  static Posix file_system;
  return file_system;
}

}  // namespace lacuna
