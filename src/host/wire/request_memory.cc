#include "host/wire/request_memory.h"

#include "base/text.h"

namespace lacuna::host {

Result<std::shared_ptr<void>> RequestMemory::Reserve(uint64_t bytes) {
  MutexLock lock(mutex_);
  const auto fits = [&]() LACUNA_REQUIRES(mutex_) { return bytes <= bytes_max_ - bytes_; };
  if (!freed_.wait_for(lock, wait_max_, fits)) {
    return Fail(Code::kMissing, Reason::kHostBusy,
                "this request has {}, and running queries' requests already take {} of the {} "
                "allowed; try again when some have ended, or raise memory_limit",
                FormatSize(bytes), FormatSize(bytes_), FormatSize(bytes_max_));
  }
  bytes_ += bytes;
  return std::shared_ptr<void>(nullptr, [this, bytes](void*) {
    const MutexLock freeing(mutex_);
    bytes_ -= bytes;
    freed_.notify_all();
  });
}

}  // namespace lacuna::host
