// Counts what queries put on the disk against its budget, evicting chunks to make room: what the
// engine spills, and the answers that are spooled for clients that have stopped reading.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <memory>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "host/pool/pool.h"
#include "mirror/mirror.h"

namespace lacuna::host {

// The engine gives no notice before it spills, so this looks every few milliseconds while a query
// runs, and reserves a little ahead. The engine's own limit bounds the error. Thread-safe.
class SpillAccount {
 public:
  SpillAccount(mirror::Mirror& mirror, const WorkerPool& workers);

  // Keep the result for as long as a query runs.
  std::shared_ptr<void> Watch();

  // False if all spools together would pass spool_bytes_max().
  bool TrySpool(uint64_t bytes);
  void Unspool(uint64_t bytes) { spooled_bytes_ -= bytes; }
  uint64_t spool_bytes_max() const { return spool_bytes_max_; }

  // Spilled and spooled.
  uint64_t bytes() const { return workers_.spill_bytes() + spooled_bytes_; }

 private:
  void Run(const std::stop_token& stop);
  void Settle(uint64_t spilled_bytes);

  mirror::Mirror& mirror_;
  const WorkerPool& workers_;
  const uint64_t step_bytes_;
  const uint64_t spool_bytes_max_;
  std::atomic<uint64_t> spooled_bytes_ = 0;
  std::vector<std::shared_ptr<void>> steps_;  // Reservations. Only the thread touches them.
  Mutex mutex_;
  std::condition_variable_any query_began_;
  uint64_t queries_ LACUNA_GUARDED_BY(mutex_) = 0;
  std::jthread thread_;
};

}  // namespace lacuna::host
