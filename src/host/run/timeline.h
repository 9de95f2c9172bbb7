// Where a query's time goes.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <string_view>

#include "base/clock.h"
#include "base/mutex.h"

namespace lacuna::host {

// A query's threads may wait for several things at once. The time then goes to the last of them
// in this list, so that the parts add up to the whole.
enum class Phase : uint8_t {
  kEngine,  // It waits for nothing.
  kClient,
  kFetch,
  kSyncs,
  kRoom,
  kMetadata,
  kHeadCheck,
  kQueue,
};
inline constexpr size_t kPhaseCount = static_cast<size_t>(Phase::kQueue) + 1;

std::string_view NameOf(Phase phase);

// Thread-safe.
class Timeline {
 public:
  using Now = std::function<Clock::time_point()>;

  // The query waits for this phase for as long as the object exists.
  class Wait {
   public:
    Wait(Timeline& timeline, Phase phase) : timeline_(timeline), phase_(phase) {
      timeline_.Change(phase_, 1);
    }
    Wait(const Wait&) = delete;
    Wait& operator=(const Wait&) = delete;
    ~Wait() { timeline_.Change(phase_, -1); }

   private:
    Timeline& timeline_;
    const Phase phase_;
  };

  struct Reading {
    Phase phase = Phase::kEngine;
    Duration in_phase{};  // without a break
    Duration total{};
    std::array<Duration, kPhaseCount> spent{};
  };

  explicit Timeline(Now now = Clock::now) : now_(std::move(now)) {}

  Reading Read() const;

 private:
  void Change(Phase phase, int waits);

  const Now now_;
  const Clock::time_point start_ = now_();
  mutable Mutex mutex_;
  std::array<int, kPhaseCount> waits_ LACUNA_GUARDED_BY(mutex_){};
  std::array<Duration, kPhaseCount> spent_ LACUNA_GUARDED_BY(mutex_){};
  size_t phase_ LACUNA_GUARDED_BY(mutex_) = 0;
  Clock::time_point since_ LACUNA_GUARDED_BY(mutex_) = start_;
};

}  // namespace lacuna::host
