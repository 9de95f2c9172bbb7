#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <optional>
#include <stop_token>
#include <utility>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/result.h"
#include "origin/store/leeway.h"

namespace lacuna::origin {

// Holds the work of any number of threads to one rate, if it has one, and to what `leeway` lets an
// origin take in, if that is not null. Thread-safe.
class Throttle {
 public:
  Throttle(std::optional<uint64_t> bytes_per_s, std::stop_token stop, Leeway* leeway = nullptr)
      : stop_(std::move(stop)), leeway_(leeway), bytes_per_s_(bytes_per_s) {}

  // Sleeps until `bytes` more fit. Fails with kCancelled once stopped.
  Status Spend(uint64_t bytes) {
    spent_bytes_ += bytes;
    const Deadline now = Clock::now();
    if (const Deadline turn = Reserve(bytes, now); turn > now) SleepFor(turn - now, stop_);
    if (leeway_ != nullptr) AwaitLeeway(bytes);
    if (!stop_.stop_requested()) return {};
    return Fail(Code::kCancelled, Reason::kStopping, "the origin is stopping");
  }

  void SetRate(uint64_t bytes_per_s) {
    const MutexLock lock(mutex_);
    bytes_per_s_ = bytes_per_s;
  }
  uint64_t spent_bytes() const { return spent_bytes_; }

 private:
  static constexpr Duration kBurst = std::chrono::milliseconds(50);

  Deadline Reserve(uint64_t bytes, Deadline now) {
    const MutexLock lock(mutex_);
    if (!bytes_per_s_) return now;
    const std::chrono::duration<double> cost(static_cast<double>(bytes) /
                                             static_cast<double>(*bytes_per_s_));
    return paid_until_ =
               std::max(paid_until_, now - kBurst) + std::chrono::duration_cast<Duration>(cost);
  }

  void AwaitLeeway(uint64_t bytes) {
    const Leeway::Ticket ticket = leeway_->Reserve(Leeway::Way::kIn, bytes, Clock::now());
    for (;;) {
      const Duration wait = leeway_->TimeToWait(ticket, Clock::now());
      if (wait == Duration::zero() || !SleepFor(wait, stop_)) return;
    }
  }

  const std::stop_token stop_;
  Leeway* const leeway_;
  std::atomic<uint64_t> spent_bytes_ = 0;
  Mutex mutex_;
  std::optional<uint64_t> bytes_per_s_ LACUNA_GUARDED_BY(mutex_);
  Deadline paid_until_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::origin
