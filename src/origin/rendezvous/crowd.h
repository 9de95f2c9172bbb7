// Counts the hosts that have just come to this origin, so that a herd knows itself from its head
// checks, before anyone has asked for a byte.
#pragma once

#include <cstdint>
#include <deque>
#include <set>
#include <string>
#include <utility>

#include "base/clock.h"
#include "base/mutex.h"

namespace lacuna::origin {

// Thread-safe.
class Crowd {
 public:
  // Returns how many other clients have come within the last second.
  uint32_t CountIn(const std::string& client, Deadline now) {
    const MutexLock lock(mutex_);
    for (; !visits_.empty() && now - visits_.front().first > kSpan; visits_.pop_front()) {
      clients_.erase(visits_.front().second);
    }
    if (const auto [place, is_new] = clients_.insert(client); is_new) {
      visits_.emplace_back(now, place);
    }
    return static_cast<uint32_t>(clients_.size() - 1);
  }

 private:
  static constexpr Duration kSpan = std::chrono::seconds(1);

  Mutex mutex_;
  std::set<std::string> clients_ LACUNA_GUARDED_BY(mutex_);
  // Oldest first.
  std::deque<std::pair<Deadline, std::set<std::string>::iterator>> visits_
      LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::origin
