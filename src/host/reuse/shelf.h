// The partials and answers that the daemon keeps for its workers. It never looks inside them.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/hash.h"
#include "base/lru_map.h"
#include "base/mutex.h"
#include "host/reuse/shelf_format.h"

namespace lacuna::host {

// A worker runs its user's SQL and so can't be trusted with another's values. Thread-safe.
class Shelf {
 public:
  explicit Shelf(uint64_t bytes_max) : bytes_max_(bytes_max), values_(bytes_max) {}

  // Null if there is none.
  std::shared_ptr<const std::string> Find(uid_t user, const Digest& key);
  // The least recently used values make room. One that is large for the shelf is not kept. `epoch`
  // is that of the mirror's DerivedFile when the value's query began.
  void Keep(ShelfEntry entry, uint64_t epoch);

  // How many values it has taken.
  uint64_t keeps() const { return keeps_; }
  // Those of this epoch, the most recently used first, until they have `bytes`.
  std::vector<ShelfEntry> Newest(uint64_t epoch, uint64_t bytes);

 private:
  struct Kept {
    ShelfEntry entry;
    uint64_t epoch = 0;
  };

  const uint64_t bytes_max_;
  std::atomic<uint64_t> keeps_ = 0;
  Mutex mutex_;
  LruMap<std::pair<uid_t, Digest>, Kept> values_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::host
