#include "host/memory_trimmer.h"

#include <malloc.h>

#include "base/resident_memory.h"

namespace lacuna::host {
namespace {

constexpr Duration kLookInterval = std::chrono::milliseconds(50);

}  // namespace

void MemoryTrimmer::TrimIfNearLimit() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || Clock::now() < next_look_) return;
  if (ResidentBytes() > limit_bytes_ / 2) ::malloc_trim(0);
  next_look_ = After(kLookInterval);
}

}  // namespace lacuna::host
