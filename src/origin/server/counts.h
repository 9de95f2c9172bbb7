#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "base/mutex.h"

namespace lacuna::origin {

// Counters by label, for metrics. Thread-safe. Labels must come from a small set.
class Counts {
 public:
  using Values = std::map<std::string, uint64_t, std::less<>>;

  void Add(std::string_view label, uint64_t amount = 1) {
    const MutexLock lock(mutex_);
    auto found = values_.find(label);
    if (found == values_.end()) found = values_.emplace(label, 0).first;
    found->second += amount;
  }

  Values values() const {
    const MutexLock lock(mutex_);
    return values_;
  }

 private:
  mutable Mutex mutex_;
  Values values_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::origin
