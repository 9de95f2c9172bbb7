// Bounds the memory of all requests together, which with users' own tables can be large.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <memory>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/result.h"

namespace lacuna::host {

// Thread-safe. It must outlive its reservations.
class RequestMemory {
 public:
  // A client may send its next request before the host has let go of the last, so there is a wait.
  explicit RequestMemory(uint64_t bytes_max, Duration wait_max = std::chrono::seconds(1))
      : bytes_max_(bytes_max), wait_max_(wait_max) {}

  uint64_t bytes_max() const { return bytes_max_; }

  // Counts `bytes` until the result is destroyed. Fails with kMissing (host_busy) if they don't fit
  // beside the other reservations within `wait_max`.
  Result<std::shared_ptr<void>> Reserve(uint64_t bytes);

 private:
  const uint64_t bytes_max_;
  const Duration wait_max_;
  Mutex mutex_;
  std::condition_variable_any freed_;
  uint64_t bytes_ LACUNA_GUARDED_BY(mutex_) = 0;
};

}  // namespace lacuna::host
