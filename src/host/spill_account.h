// Counts what the engine spills against the disk budget, evicting chunks to make room.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "mirror/mirror.h"
#include "query/engine.h"

namespace lacuna::host {

// The engine gives no notice before it spills, so this looks every few milliseconds while a query
// runs, and reserves a little ahead. The engine's own limit bounds the error. Thread-safe.
class SpillAccount {
 public:
  SpillAccount(mirror::Mirror& mirror, const query::Engine& engine);

  // Keep the result for as long as a query runs.
  std::shared_ptr<void> Watch();

 private:
  void Run(const std::stop_token& stop);
  void Settle(uint64_t spilled_bytes);

  mirror::Mirror& mirror_;
  const query::Engine& engine_;
  const uint64_t step_bytes_;
  std::vector<std::shared_ptr<void>> steps_;  // Reservations. Only the thread touches them.
  std::mutex mutex_;
  std::condition_variable_any query_began_;
  uint64_t queries_ = 0;
  std::jthread thread_;
};

}  // namespace lacuna::host
