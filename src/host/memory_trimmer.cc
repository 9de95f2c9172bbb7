#include "host/memory_trimmer.h"

#include <malloc.h>

#include <algorithm>

#include "base/parallel.h"
#include "base/resident_memory.h"

namespace lacuna::host {
namespace {

constexpr Duration kLookInterval = std::chrono::milliseconds(50);
constexpr Duration kLookIntervalMax = std::chrono::milliseconds(250);
constexpr int kRestPerTrim = 30;
// An arena keeps what was freed in it, and trimming gives back only part of that. By default each
// thread has its own, and footers pass through many threads.
constexpr uint64_t kLimitBytesPerArena = 128'000'000;

}  // namespace

void BoundArenas(uint64_t limit_bytes) {
  const uint64_t arenas =
      std::clamp<uint64_t>(limit_bytes / kLimitBytesPerArena, 1, 8 * CoreCount());
  ::mallopt(M_ARENA_MAX, static_cast<int>(arenas));
}

MemoryTrimmer::MemoryTrimmer(uint64_t limit_bytes) : limit_bytes_(limit_bytes) {
  BoundArenas(limit_bytes);
}

void MemoryTrimmer::TrimIfNearLimit() {
  if (!mutex_.try_lock()) return;
  const MutexLock lock(mutex_, std::adopt_lock);
  if (Clock::now() < next_look_) return;
  const Deadline began = Clock::now();
  const uint64_t bytes = OwnResidence().private_bytes;
  if (bytes > limit_bytes_ / 5) ::malloc_trim(0);
  // Full caches alone take a fifth, and a long scan soon wants again what was given back.
  const Duration rest =
      bytes < limit_bytes_ / 3 ? kRestPerTrim * (Clock::now() - began) : Duration();
  next_look_ = After(std::clamp(rest, kLookInterval, kLookIntervalMax));
}

}  // namespace lacuna::host
