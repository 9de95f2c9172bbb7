// Fetches again what pins have lost to damage, while the host is still online.
#pragma once

#include <atomic>
#include <cstdint>
#include <set>
#include <stop_token>
#include <string>
#include <thread>

#include "base/mutex.h"
#include "fill/filler.h"
#include "host/freshness/heads.h"
#include "mirror/mirror.h"

namespace lacuna::host {

// It looks at the pins when it starts, and whenever the mirror has found damage. Every few minutes
// it also learns whether a tag has taken a pin's name. Thread-safe. Its arguments must outlive it.
class PinKeeper {
 public:
  PinKeeper(mirror::Mirror& mirror, fill::Filler& filler, Heads& heads);

  // Whether the pin lacks something, as far as the mirror has seen any damage.
  bool IsIncomplete(const mirror::PinInfo& pin) const;

 private:
  void Run(const std::stop_token& stop);
  Status Mend(const mirror::PinInfo& pin, const std::stop_token& stop);
  void SetIncomplete(const std::string& pin, bool incomplete);

  mirror::Mirror& mirror_;
  fill::Filler& filler_;
  Heads& heads_;
  mutable Mutex mutex_;
  std::set<std::string> incomplete_ LACUNA_GUARDED_BY(mutex_);
  std::atomic<uint64_t> surveyed_at_ = UINT64_MAX;  // The damage that `incomplete_` allows for.
  std::jthread thread_;
};

}  // namespace lacuna::host
