// A fill that can give its room on the disk to the rest of its query.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/mutex.h"
#include "base/result.h"
#include "fill/fill.h"
#include "format/footer.h"

namespace lacuna::host {

// The fills of one query, which keep their chunks from eviction until Yield(). Their chunks then
// stay held like any others. One that is gone when it is read is fetched by a brief fill, with the
// next few of its file. Thread-safe. It must outlive the fills.
class YieldingFills {
 public:
  using Starter = std::function<Result<std::unique_ptr<fill::Fill>>(format::FileChunks)>;

  explicit YieldingFills(Starter start_brief) : start_brief_(std::move(start_brief)) {}

  // `needs` are those that `fill` was started with. A brief fill has at most `brief_bytes_max`, or
  // one chunk.
  std::unique_ptr<fill::Fill> Add(std::unique_ptr<fill::Fill> fill,
                                  std::vector<format::FileChunks> needs, uint64_t brief_bytes_max);
  bool HaveRoom();
  // Finishes each fill that still has its room, and gives that up.
  Status Yield();

 private:
  class Room;
  class YieldingFill;

  const Starter start_brief_;
  Mutex mutex_;
  std::vector<std::weak_ptr<Room>> rooms_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::host
