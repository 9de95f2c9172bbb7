// Tells whether an origin's disk still takes writes, by making one now and then.
#pragma once

#include <array>
#include <optional>

#include "base/clock.h"
#include "base/file.h"
#include "base/mutex.h"
#include "base/result.h"

namespace lacuna::origin {

// Beat() is for one thread; the rest is thread-safe.
class Pulse {
 public:
  Pulse(FileSystem& file_system, const Path& folder)
      : file_system_(file_system), path_(folder / "pulse") {}

  // Writes and syncs a few bytes in place. It waits for as long as the disk does.
  void Beat();
  // Never waits for the disk. Fails, with kUnavailable and Reason::kDiskError, if the last two
  // beats failed or the present one has been stuck for so long. A full disk is healthy.
  Status health(Duration stuck_after = std::chrono::seconds(10)) const;
  // What a sync takes: the least of the last few beats, unless the present one has long been stuck.
  Duration sync_time() const;

 private:
  Status Write();

  FileSystem& file_system_;
  const Path path_;
  mutable Mutex mutex_;
  std::optional<Deadline> beating_since_ LACUNA_GUARDED_BY(mutex_);
  int failures_ LACUNA_GUARDED_BY(mutex_) = 0;                 // In a row.
  std::array<Duration, 3> times_ LACUNA_GUARDED_BY(mutex_){};  // Oldest first.
  Status last_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::origin
