// The one seam to the disk. Whatever must survive a crash goes through it, so that the same code
// runs over the power-cut simulator. All calls are thread-safe, and errors name the path: a full
// disk is kNoSpace, an absent file kNotFound, a refused one kDenied, anything else kIo.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace lacuna {

using Path = std::filesystem::path;

struct FileInfo {
  uint64_t size = 0;
  uint64_t allocated_bytes = 0;
  int64_t modified_nanos = 0;
  bool is_directory = false;
};

struct DiskSpace {
  uint64_t total_bytes = 0;
  uint64_t free_bytes = 0;
};

enum class OpenMode : uint8_t {
  kRead,
  kWrite,    // The file must exist.
  kCreate,   // Made, for its owner only, if absent; existing bytes are kept.
  kReplace,  // Like kCreate, but emptied.
};

class File {
 public:
  virtual ~File() = default;

  // Fills all of `buffer`. Meeting the end of the file first is kCorrupt.
  virtual Status Read(uint64_t offset, std::span<char> buffer) const = 0;
  // Fills all of `buffer`, but only if that needs no wait for the disk.
  virtual bool ReadIfCached(uint64_t /*offset*/, std::span<char> /*buffer*/) const { return false; }
  virtual Status Write(uint64_t offset, std::string_view bytes) = 0;
  virtual Status Resize(uint64_t size) = 0;
  // Zeroes the range and frees its whole blocks, keeping the size.
  virtual Status PunchHole(uint64_t offset, uint64_t length) = 0;
  // Starts writing the range out, so that a later Sync is short. Promises nothing.
  virtual void StartWriteBack(uint64_t offset, uint64_t length) = 0;
  // Makes the bytes and the size durable, but not the name. After a failure the unsynced bytes may
  // be lost even though they read back and a second Sync succeeds.
  virtual Status Sync() = 0;
  // Takes an exclusive lock until the file is closed. kConflict if another holds it.
  virtual Status Lock() = 0;
  virtual Result<FileInfo> Stat() const = 0;

  Result<std::string> ReadString(uint64_t offset, size_t length) const;
};

class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual Result<std::unique_ptr<File>> Open(const Path& path, OpenMode mode) = 0;
  virtual Result<FileInfo> Stat(const Path& path) = 0;
  // The names in a folder, in no order.
  virtual Result<std::vector<std::string>> List(const Path& directory) = 0;
  // Makes one folder, for its owner only. It may already exist.
  virtual Status MakeDirectory(const Path& directory) = 0;
  // Replaces `to` atomically.
  virtual Status Rename(const Path& from, const Path& to) = 0;
  // Removes a file or an empty folder. It may already be absent.
  virtual Status Remove(const Path& path) = 0;
  // Makes the folder's creations, renames and removals durable.
  virtual Status SyncDirectory(const Path& directory) = 0;
  virtual Result<DiskSpace> Space(const Path& path) = 0;
  // The name of the SQLite VFS that sees the same files; null for SQLite's default.
  virtual const char* SqliteVfs() = 0;

  // Makes the folder and any missing parents, durably.
  Status MakeDirectories(const Path& directory);
  Result<std::string> ReadFile(const Path& path);
  // Replaces the file atomically and durably, by way of `path`.tmp. One writer per path at a time.
  Status WriteFile(const Path& path, std::string_view bytes);
};

FileSystem& PosixFileSystem();

// The error for a failed system call, as in "can't open /x: No such file or directory".
[[nodiscard]] Error SystemError(int error_number, std::string_view verb, const Path& path);

}  // namespace lacuna
