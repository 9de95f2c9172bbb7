#include "host/wire/request_memory.h"

#include "base/text.h"

namespace lacuna::host {

Result<std::shared_ptr<void>> RequestMemory::Reserve(uint64_t bytes) {
  uint64_t before = bytes_;
  do {
    if (bytes > bytes_max_ - before) {
      return Fail(Code::kMissing, Reason::kHostBusy,
                  "this request has {}, and running queries' requests already take {} of the {} "
                  "allowed; try again when some have ended, or raise memory_limit",
                  FormatSize(bytes), FormatSize(before), FormatSize(bytes_max_));
    }
  } while (!bytes_.compare_exchange_weak(before, before + bytes));
  return std::shared_ptr<void>(nullptr, [this, bytes](void*) { bytes_ -= bytes; });
}

}  // namespace lacuna::host
