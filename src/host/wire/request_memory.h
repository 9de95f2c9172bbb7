// Bounds the memory of all requests together, which with users' own tables can be large.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <memory>

#include "base/mutex.h"
#include "base/result.h"

namespace lacuna::host {

// Thread-safe. It must outlive its reservations.
class RequestMemory {
 public:
  explicit RequestMemory(uint64_t bytes_max) : bytes_max_(bytes_max) {}

  uint64_t bytes_max() const { return bytes_max_; }

  // Counts `bytes` until the result is destroyed. Fails with kMissing (host_busy) if they don't fit
  // beside the other reservations within a moment.
  Result<std::shared_ptr<void>> Reserve(uint64_t bytes);

 private:
  const uint64_t bytes_max_;
  Mutex mutex_;
  std::condition_variable_any freed_;
  uint64_t bytes_ LACUNA_GUARDED_BY(mutex_) = 0;
};

}  // namespace lacuna::host
