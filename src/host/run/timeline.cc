#include "host/run/timeline.h"

#include <utility>

namespace lacuna::host {

std::string_view NameOf(Phase phase) {
  static constexpr std::array<std::string_view, kPhaseCount> kNames = {
      "engine", "client", "fetch", "syncs", "room", "metadata", "head_check", "queue"};
  return kNames[static_cast<size_t>(phase)];
}

void Timeline::Change(Phase phase, int waits) {
  const MutexLock lock(mutex_);
  waits_[static_cast<size_t>(phase)] += waits;
  size_t foremost = kPhaseCount - 1;
  while (foremost > 0 && waits_[foremost] == 0) --foremost;
  if (foremost == phase_) return;
  const Clock::time_point now = now_();
  spent_[std::exchange(phase_, foremost)] += now - std::exchange(since_, now);
}

Timeline::Reading Timeline::Read() const {
  const MutexLock lock(mutex_);
  const Clock::time_point now = now_();
  Reading reading{static_cast<Phase>(phase_), now - since_, now - start_, spent_};
  reading.spent[phase_] += reading.in_phase;
  return reading;
}

}  // namespace lacuna::host
