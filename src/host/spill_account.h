// Counts what queries put on the disk against its budget: what the engine spills, and the answers
// that are spooled for clients that have stopped reading. Room is reserved in steps, before any of
// it is written.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <stop_token>
#include <vector>

#include "base/mutex.h"
#include "mirror/mirror.h"

namespace lacuna::host {

// Thread-safe.
class SpillAccount {
 public:
  struct Workers {
    std::function<size_t()> busy;
    std::function<uint64_t()> spill_bytes;
  };

  SpillAccount(mirror::Mirror& mirror, Workers workers);

  // Is asked if the budget has too little free, and fails if no chunk may be evicted for more.
  using EvictionCheck = std::function<Status()>;

  // Room for `bytes` of a query's spill, until the result is destroyed. It waits some seconds
  // for other queries to leave it, and then fails with kNoSpace, or as `may_evict` did.
  Result<std::shared_ptr<void>> ReserveStep(uint64_t bytes, const mirror::Tenant& tenant,
                                            const EvictionCheck& may_evict,
                                            const std::stop_token& stop);
  // It grows with the budget, as spool_bytes_max() does.
  uint64_t step_bytes() const;

  // kShareTaken if all spools together would pass spool_bytes_max(), which no eviction mends.
  enum class Spooled : uint8_t { kYes, kShareTaken, kNoRoom };
  Spooled TrySpool(uint64_t bytes, mirror::Mirror::Evicting evicting);
  void Unspool(uint64_t bytes);
  uint64_t spool_bytes_max() const { return mirror_.budget_bytes() / 4; }

  uint64_t spooled_bytes() const { return spooled_bytes_; }
  // Spilled and spooled.
  uint64_t bytes() const { return workers_.spill_bytes() + spooled_bytes_; }

 private:
  struct SpoolStep {
    uint64_t from = 0;
    uint64_t to = 0;
    std::shared_ptr<void> room;
  };

  uint64_t SpoolRoomLocked() const LACUNA_REQUIRES(mutex_);
  void TrimSpoolRoomLocked() LACUNA_REQUIRES(mutex_);

  mirror::Mirror& mirror_;
  const Workers workers_;
  std::atomic<uint64_t> spooled_bytes_ = 0;  // It changes under the mutex.
  Mutex mutex_;
  std::vector<SpoolStep> spool_steps_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::host
