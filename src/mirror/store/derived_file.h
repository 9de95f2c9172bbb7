// One file of what the host has computed from chunks. The mirror never looks inside it.
#pragma once

#include <atomic>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/file.h"
#include "base/mutex.h"
#include "base/result.h"

namespace lacuna::mirror {

// Nothing is synced, so after a crash it may have any mix of old, new and missing bytes.
// Thread-safe.
class DerivedFile {
 public:
  DerivedFile(FileSystem& file_system, Path path);

  // On the disk, or about to be.
  uint64_t bytes() const { return bytes_; }
  // Grows at each Erase. What was computed before that must not be written after it.
  uint64_t epoch() const { return epoch_; }

  // Empty if it is absent, unreadable or larger than `bytes_max`.
  std::string Read(uint64_t bytes_max) const;
  // Does nothing unless `epoch` is the present one.
  Status Write(std::string_view bytes, uint64_t epoch);
  // Frees its room.
  Status Remove();
  // The same, for when the chunks that it came from are to leave no trace.
  Status Erase();

 private:
  Status RemoveLocked() LACUNA_REQUIRES(mutex_);

  FileSystem& file_system_;
  const Path path_;
  Mutex mutex_;
  std::atomic<uint64_t> bytes_ = 0;
  std::atomic<uint64_t> epoch_ = 0;
};

}  // namespace lacuna::mirror
