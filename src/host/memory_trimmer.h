// Gives freed memory back to the system when the host nears its memory limit.
#pragma once

#include <cstdint>

#include "base/clock.h"
#include "base/mutex.h"

namespace lacuna::host {

// For the whole process, before it has any threads.
void BoundArenas(uint64_t limit_bytes);

// malloc keeps what each thread frees for that thread's later use. Footers pass between many
// threads, so a host can hold several times the memory that it uses. Thread-safe.
class MemoryTrimmer {
 public:
  // Make it before any threads: it also bounds the allocator's arenas, for the whole process.
  explicit MemoryTrimmer(uint64_t limit_bytes);

  // Cheap enough to call before each batch of footers, and each fill.
  void TrimIfNearLimit();

 private:
  const uint64_t limit_bytes_;
  Mutex mutex_;
  Deadline next_look_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::host
