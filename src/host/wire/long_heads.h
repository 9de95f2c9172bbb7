// The versions of recent answers that named too many for an HTTP header.
#pragma once

#include <cstdint>
#include <string>

#include "base/lru_map.h"
#include "base/mutex.h"
#include "base/result.h"
#include "host/json.h"

namespace lacuna::host {

// Thread-safe. When it is full, it forgets the oldest.
class LongHeads {
 public:
  // Returns the id by which to find it.
  std::string Keep(const Json& head);
  Result<Json> Find(const std::string& id);

 private:
  static constexpr uint64_t kBytesMax = uint64_t{16} << 20U;

  Mutex mutex_;
  LruMap<std::string, std::string> heads_ LACUNA_GUARDED_BY(mutex_){kBytesMax};
};

}  // namespace lacuna::host
