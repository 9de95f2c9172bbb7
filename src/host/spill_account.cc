#include "host/spill_account.h"

#include <algorithm>
#include <utility>

#include "base/clock.h"

namespace lacuna::host {
namespace {

constexpr Duration kInterval = std::chrono::milliseconds(50);
constexpr uint64_t kStepBytesMax = uint64_t{64} << 20;

}  // namespace

SpillAccount::SpillAccount(mirror::Mirror& mirror, const WorkerPool& workers)
    : mirror_(mirror),
      workers_(workers),
      step_bytes_(std::clamp<uint64_t>(mirror.usage().budget_bytes / 32, 1, kStepBytesMax)),
      spool_bytes_max_(mirror.usage().budget_bytes / 4),
      thread_([this](const std::stop_token& stop) { Run(stop); }) {}

std::shared_ptr<void> SpillAccount::Watch() {
  const MutexLock lock(mutex_);
  if (queries_++ == 0) query_began_.notify_one();
  return {nullptr, [this](void*) {
            const MutexLock ending(mutex_);
            --queries_;
          }};
}

bool SpillAccount::TrySpool(uint64_t bytes) {
  const uint64_t spooled = spooled_bytes_ += bytes;
  if (spooled <= spool_bytes_max_) return true;
  Unspool(bytes);
  return false;
}

void SpillAccount::Run(const std::stop_token& stop) {
  while (SleepFor(kInterval, stop)) {
    Settle(bytes());
    MutexLock lock(mutex_);
    query_began_.wait(lock, stop,
                      [this]() LACUNA_REQUIRES(mutex_) { return queries_ > 0 || !steps_.empty(); });
  }
}

void SpillAccount::Settle(uint64_t spilled_bytes) {
  const size_t steps = spilled_bytes == 0 ? 0 : (spilled_bytes / step_bytes_) + 2;
  if (steps_.size() > steps) steps_.resize(steps);
  while (steps_.size() < steps) {
    auto reservation = mirror_.Reserve(step_bytes_);
    if (!reservation.ok()) return;  // All is pinned or being read. Try again at the next look.
    steps_.push_back(std::move(*reservation));
  }
}

}  // namespace lacuna::host
