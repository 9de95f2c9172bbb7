// Which files fills ask for while somebody chooses what to evict. A choice takes time, and a query
// that is answered meanwhile must still leave its chunks held.
#pragma once

#include <algorithm>
#include <set>
#include <vector>

#include "base/hash.h"
#include "base/mutex.h"

namespace lacuna::mirror {

// Thread-safe.
class AskLog {
 public:
  // The ids of the files that have been asked for since it was made.
  class Since {
   public:
    explicit Since(AskLog& log) : log_(log) {
      const MutexLock lock(log_.mutex_);
      log_.open_.push_back(&ids_);
    }
    Since(const Since&) = delete;
    Since& operator=(const Since&) = delete;
    ~Since() {
      const MutexLock lock(log_.mutex_);
      std::erase(log_.open_, &ids_);
    }

    bool Has(const Digest& id) const {
      const MutexLock lock(log_.mutex_);
      return ids_.contains(id);
    }
    bool empty() const {
      const MutexLock lock(log_.mutex_);
      return ids_.empty();
    }

   private:
    AskLog& log_;
    std::set<Digest> ids_;  // Under the log's mutex.
  };

  void Note(const Digest& id) {
    const MutexLock lock(mutex_);
    for (std::set<Digest>* ids : open_) ids->insert(id);
  }

 private:
  Mutex mutex_;
  std::vector<std::set<Digest>*> open_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::mirror
