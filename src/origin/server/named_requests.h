// The requests in progress that their clients have named. See net/watch_wire.h.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "base/mutex.h"

namespace lacuna::origin {

// Thread-safe.
class NamedRequests {
 public:
  // The request is in progress for as long as this lives.
  class Entry {
   public:
    Entry(NamedRequests& all, std::optional<std::string_view> name) : all_(all) {
      if (!name) return;
      const MutexLock lock(all_.mutex_);
      place_ = all_.names_.emplace(*name);
    }
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry() {
      if (!place_) return;
      const MutexLock lock(all_.mutex_);
      all_.names_.erase(*place_);
    }

   private:
    NamedRequests& all_;
    std::optional<std::multiset<std::string>::iterator> place_;
  };

  bool Has(std::string_view name) const {
    const MutexLock lock(mutex_);
    return names_.contains(std::string(name));
  }

 private:
  mutable Mutex mutex_;
  std::multiset<std::string> names_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::origin
