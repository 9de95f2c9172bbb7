// Chooses where each new file's bytes go, and keeps the segments that are in use.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "base/file.h"
#include "base/mutex.h"
#include "base/result.h"
#include "mirror/store/descriptor_cache.h"
#include "mirror/store/file_bytes.h"
#include "mirror/store/presence.h"
#include "mirror/store/segment.h"

namespace lacuna::mirror {

// Thread-safe. It must outlive the FileBytes that it returns.
class SegmentSet {
 public:
  // See Options::own_small_files_max.
  SegmentSet(FileSystem& file_system, DescriptorCache& descriptors, Path folder, Presence& presence,
             uint64_t own_small_files_max);

  // For a file that has no row. A small one gets the next window of its table's newest segment. A
  // process never adds windows to a segment that an earlier one began. It writes nothing.
  std::unique_ptr<FileBytes> Place(const FileName& name, int64_t key, uint64_t file_size);
  // For a file that has been placed before.
  std::unique_ptr<FileBytes> Open(const FileName& name, uint64_t file_size,
                                  const std::optional<Window>& window);

  // Frees what a crash left in the segment outside the windows of files.
  Status Sweep(const SegmentName& name);
  // Removes the segments whose last bytes have been freed. Bring their files' rows up to date
  // first. One that it misses takes no space, and goes at the next start.
  Status RemoveEmptied();

 private:
  struct Table {
    uint64_t small_files = 0;
    std::shared_ptr<Segment> newest;
    uint64_t newest_bytes = 0;
  };

  std::shared_ptr<Segment> Get(const SegmentName& name);
  std::shared_ptr<Segment> GetLocked(const SegmentName& name) LACUNA_REQUIRES(mutex_);
  SegmentName UnusedNameLocked(const FileName& first, int64_t key) LACUNA_REQUIRES(mutex_);

  FileSystem& file_system_;
  DescriptorCache& descriptors_;
  const Path folder_;
  Presence& presence_;
  const uint64_t own_small_files_max_;

  Mutex mutex_;
  std::map<SegmentName, std::weak_ptr<Segment>> segments_ LACUNA_GUARDED_BY(mutex_);
  std::map<std::string, Table> tables_ LACUNA_GUARDED_BY(mutex_);
  std::set<SegmentName> emptied_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::mirror
