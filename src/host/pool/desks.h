// The numbered folders in which workers spill. A worker must have its folder before it is confined.
#pragma once

#include <cstdint>
#include <set>

#include "base/mutex.h"
#include "host/worker/protocol.h"

namespace lacuna::host {

// Thread-safe. The first few folders are made at once and kept, so that a worker can start on a
// disk that finishes no write.
class Desks {
 public:
  explicit Desks(WorkerSettings settings);

  // One that no worker has, and whose folder is empty or absent.
  uint64_t Take();
  // Empties its folder, which may take a while. Its worker must have ended.
  void Clear(uint64_t desk);

 private:
  const WorkerSettings settings_;
  Mutex mutex_;
  std::set<uint64_t> free_ LACUNA_GUARDED_BY(mutex_);
  uint64_t last_ LACUNA_GUARDED_BY(mutex_) = 0;
};

}  // namespace lacuna::host
