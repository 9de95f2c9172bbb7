// Lets any number of files be in use with a bounded number of them open.
#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>
#include <span>
#include <string_view>

#include "base/file.h"
#include "base/mutex.h"
#include "base/result.h"

namespace lacuna::mirror {

inline constexpr uint64_t kBlockBytes = 4096;

// Thread-safe. It holds at most `descriptors_max` open, plus one for each thread inside a call.
class DescriptorCache {
 public:
  // With `parts_extents`, no two writes share an extent beyond the block in which they meet.
  DescriptorCache(FileSystem& file_system, size_t descriptors_max, size_t sync_threads_max,
                  bool parts_extents)
      : file_system_(file_system),
        descriptors_max_(descriptors_max),
        sync_threads_max_(sync_threads_max),
        parts_extents_(parts_extents) {}

 private:
  friend class CachedFile;
  struct Entry;
  using EntryPtr = std::shared_ptr<Entry>;

  Result<std::shared_ptr<File>> Borrow(const EntryPtr& entry, OpenMode mode);
  void MakeRoom();
  void StartSync(const Entry& entry);
  // Leaves a failure in the entry.
  void Sync(Entry& entry);
  void CloseLocked(Entry& entry) LACUNA_REQUIRES(mutex_);

  FileSystem& file_system_;
  const size_t descriptors_max_;
  const size_t sync_threads_max_;
  const bool parts_extents_;
  Mutex create_mutex_;  // The kernel makes one file in a folder at a time, and the others spin.
  Mutex mutex_;
  std::list<EntryPtr> open_ LACUNA_GUARDED_BY(mutex_);  // least recently used first
};

// A file that is opened on demand. Linux may forget a write error once a file is closed, so the
// cache syncs a written file before it closes it, and the next Sync here reports any failure.
class CachedFile {
 public:
  CachedFile(DescriptorCache& cache, Path path);
  CachedFile(const CachedFile&) = delete;
  CachedFile& operator=(const CachedFile&) = delete;
  ~CachedFile();

  const Path& path() const;

  // Makes the file, unless it is there.
  Status Create();
  // Closes the file unless it has unsynced writes, so that the next call finds it by name again.
  void Reopen();
  // No write may be running.
  Status Remove();

  // Once the file is open, any failure is damage, and is kCorrupt.
  Status Read(uint64_t offset, std::span<char> buffer);
  // Also starts write-back, if the piece is large enough for that to pay.
  Status Write(uint64_t offset, std::string_view bytes);
  Status PunchHole(uint64_t offset, uint64_t length);
  // Starts write-back of all that is unsynced. Do it for many files before syncing the first.
  void StartSync() { cache_.StartSync(*entry_); }
  Status Sync();

 private:
  void Close();

  DescriptorCache& cache_;
  const DescriptorCache::EntryPtr entry_;
};

}  // namespace lacuna::mirror
