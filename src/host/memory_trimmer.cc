#include "host/memory_trimmer.h"

#include <malloc.h>
#include <unistd.h>

#include <fstream>

namespace lacuna::host {
namespace {

constexpr Duration kLookInterval = std::chrono::milliseconds(50);

uint64_t ResidentBytes() {
  uint64_t mapped_pages = 0;
  uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  return resident_pages * ::sysconf(_SC_PAGESIZE);
}

}  // namespace

void MemoryTrimmer::TrimIfNearLimit() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || Clock::now() < next_look_) return;
  if (ResidentBytes() > limit_bytes_ / 2) ::malloc_trim(0);
  next_look_ = After(kLookInterval);
}

}  // namespace lacuna::host
