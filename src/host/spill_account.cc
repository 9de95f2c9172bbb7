#include "host/spill_account.h"

#include <algorithm>
#include <utility>

#include "base/clock.h"

namespace lacuna::host {
namespace {

using Evicting = mirror::Mirror::Evicting;

constexpr uint64_t kStepBytesMax = uint64_t{64} << 20;
constexpr Duration kRetryPause = std::chrono::milliseconds(100);
// Even with no other query, one that has just ended may not have freed its spill yet.
constexpr Duration kRoomWaitMin = std::chrono::seconds(1);
constexpr Duration kRoomWaitMax = std::chrono::seconds(10);

}  // namespace

SpillAccount::SpillAccount(mirror::Mirror& mirror, Workers workers)
    : mirror_(mirror), workers_(std::move(workers)) {}

uint64_t SpillAccount::step_bytes() const {
  return std::clamp<uint64_t>(mirror_.budget_bytes() / 32, 1, kStepBytesMax);
}

uint64_t SpillAccount::SpoolRoomLocked() const {
  return spool_steps_.empty() ? 0 : spool_steps_.back().to;
}

void SpillAccount::TrimSpoolRoomLocked() {
  while (!spool_steps_.empty() && spool_steps_.back().from >= spooled_bytes_)
    spool_steps_.pop_back();
}

Result<std::shared_ptr<void>> SpillAccount::ReserveStep(uint64_t bytes,
                                                        const mirror::Tenant& tenant,
                                                        const EvictionCheck& may_evict,
                                                        const std::stop_token& stop) {
  if (auto free = mirror_.Reserve(bytes, tenant.number, Evicting::kNever); free.ok()) {
    return free;
  }
  const Status leave = may_evict();
  const Evicting evicting = leave.ok() ? Evicting::kIfItMust : Evicting::kNever;
  for (const Clock::time_point start = Clock::now();;) {
    Result<std::shared_ptr<void>> step = mirror_.Reserve(bytes, tenant.number, evicting);
    if (step.ok()) return step;
    // A query that waits for room itself will leave none.
    const bool others_run = workers_.busy() > 1 + mirror_.usage().fills_waiting;
    const Duration patience = others_run ? kRoomWaitMax : kRoomWaitMin;
    if (Clock::now() - start > patience || !SleepFor(kRetryPause, stop)) {
      return leave.ok() ? step.error() : leave.error();
    }
  }
}

SpillAccount::Spooled SpillAccount::TrySpool(uint64_t bytes, Evicting evicting) {
  const MutexLock lock(mutex_);
  if (spooled_bytes_ + bytes > spool_bytes_max()) return Spooled::kShareTaken;
  while (SpoolRoomLocked() < spooled_bytes_ + bytes) {
    const uint64_t more = step_bytes();
    Result<std::shared_ptr<void>> step = mirror_.Reserve(more, 0, evicting);
    if (!step.ok()) {
      TrimSpoolRoomLocked();
      return Spooled::kNoRoom;
    }
    spool_steps_.push_back({SpoolRoomLocked(), SpoolRoomLocked() + more, *std::move(step)});
  }
  spooled_bytes_ += bytes;
  return Spooled::kYes;
}

void SpillAccount::Unspool(uint64_t bytes) {
  if (bytes == 0) return;
  const MutexLock lock(mutex_);
  spooled_bytes_ -= bytes;
  TrimSpoolRoomLocked();
}

}  // namespace lacuna::host
