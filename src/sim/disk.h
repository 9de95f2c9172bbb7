// A file system in memory that knows what a power cut would leave of it.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/file.h"
#include "base/mutex.h"
#include "sim/random.h"
#include "sim/tree.h"
#include "sim/vfs.h"

namespace lacuna::sim {

// Thread-safe. Paths are absolute. Its files must be closed before it is destroyed.
class Disk final : public FileSystem {
 public:
  // A call that changes or syncs something, just before it does.
  struct Call {
    std::string_view verb;
    const Path& path;
    const Tree& tree;
  };
  // Returns an errno for the call to fail with, or 0. A write that fails has written a random
  // part of its start, and a sync that fails behaves as Contents::FailSync. It must not call the
  // disk.
  using Observer = std::function<int(const Call&)>;

  explicit Disk(Tree tree = {}, uint64_t seed = 0) : tree_(std::move(tree)), random_(seed) {}

  void Observe(Observer observer);
  // Changes only what Space reports.
  void SetCapacity(uint64_t bytes) { capacity_bytes_ = bytes; }
  // As it is now, with its page cache: what killing the process leaves.
  Tree Snapshot();

  Result<std::unique_ptr<File>> Open(const Path& path, OpenMode mode) override;
  Result<FileInfo> Stat(const Path& path) override;
  Result<std::vector<std::string>> List(const Path& directory) override;
  Status MakeDirectory(const Path& directory) override;
  Status Rename(const Path& from, const Path& to) override;
  Status Remove(const Path& path) override;
  Status SyncDirectory(const Path& directory) override;
  Result<DiskSpace> Space(const Path& path) override;
  const char* SqliteVfs() override { return vfs_.name(); }

 private:
  class OpenFile;

  Status AnnounceLocked(std::string_view verb, const Path& path) LACUNA_REQUIRES(mutex_);
  Result<NodeId> FindLocked(const Path& path) const LACUNA_REQUIRES(mutex_);
  Result<Folder*> ParentLocked(const Path& path) LACUNA_REQUIRES(mutex_);
  Result<NodeId> CreateLocked(const Path& path, bool is_folder) LACUNA_REQUIRES(mutex_);

  std::atomic<uint64_t> capacity_bytes_ = uint64_t{1} << 30U;
  Mutex mutex_;
  Tree tree_ LACUNA_GUARDED_BY(mutex_);
  Random random_ LACUNA_GUARDED_BY(mutex_);
  Observer observer_ LACUNA_GUARDED_BY(mutex_);
  std::set<NodeId> locked_ LACUNA_GUARDED_BY(mutex_);
  Vfs vfs_{*this};
};

}  // namespace lacuna::sim
