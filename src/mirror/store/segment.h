// One segment's file, which the windows in it share. journal/segments.md gives the reasons.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <shared_mutex>
#include <vector>

#include "base/file.h"
#include "base/mutex.h"
#include "base/result.h"
#include "format/footer.h"
#include "mirror/store/descriptor_cache.h"
#include "mirror/store/file_bytes.h"
#include "mirror/store/window.h"

namespace lacuna::mirror {

// Thread-safe. There must be only one for a name.
//
// One sync makes every window's earlier writes durable. After a sync that fails, so does the next
// of every window that had a write which it may have lost. The file is made by the first window to
// need it.
class Segment : public std::enable_shared_from_this<Segment> {
 public:
  // `on_emptied` is called, with no lock of the segment held, when the last window that is in
  // memory and had bytes has freed them. Windows that are not in memory may have some still.
  Segment(FileSystem& file_system, DescriptorCache& descriptors, const Path& folder,
          SegmentName name, std::function<void(const SegmentName&)> on_emptied);

  std::unique_ptr<FileBytes> OpenWindow(uint64_t offset, uint64_t file_size);

  // Whether some window in memory has bytes.
  bool occupied() const;
  // Frees every byte outside the windows that have some, and removes the file if there are none.
  // `recorded` gives those that the database knows of, and is called while no window can write.
  Status Sweep(const std::function<Result<std::vector<format::ByteRange>>()>& recorded);

 private:
  class WindowBytes;

  // What a window must remember of its writes until they are durable.
  struct Unsynced {
    uint64_t failures_before = 0;  // Before the first.
    uint64_t last_write = 0;
  };

  Status Create();
  Result<Unsynced> Write(uint64_t offset, std::string_view bytes);
  Status Sync(const Unsynced& writes);
  void Occupy(format::ByteRange window);
  // Returns whether it was the last.
  bool Vacate(format::ByteRange window);
  void FreeLater(format::ByteRange window);
  bool IsToBeFreed(format::ByteRange window) const;
  Status FinishFreeing();
  bool IsAbsent() const;
  uint64_t failures() const;

  FileSystem& file_system_;
  const SegmentName name_;
  const std::function<void(const SegmentName&)> on_emptied_;
  CachedFile file_;

  // Exclusive to remove or replace the file or to sweep it, and shared by every other use.
  std::shared_mutex layout_mutex_;
  // Either is taken after layout_mutex_.
  Mutex sync_mutex_;
  Mutex free_mutex_;
  mutable Mutex mutex_;
  std::map<uint64_t, uint64_t> occupied_ LACUNA_GUARDED_BY(mutex_);  // Lengths by offset.
  // The same for windows whose bytes are yet to be freed. None is written meanwhile.
  std::map<uint64_t, uint64_t> to_free_ LACUNA_GUARDED_BY(mutex_);
  uint64_t writes_ LACUNA_GUARDED_BY(mutex_) = 0;  // Those that have ended.
  uint64_t synced_writes_ LACUNA_GUARDED_BY(mutex_) = 0;
  uint64_t failures_ LACUNA_GUARDED_BY(mutex_) = 0;
  // The last process may have died between making the file and syncing the folder.
  bool name_synced_ LACUNA_GUARDED_BY(mutex_) = false;
};

}  // namespace lacuna::mirror
