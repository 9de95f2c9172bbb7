#include "sync/store/turns.h"

namespace lacuna::sync {

std::shared_ptr<void> Turns::Take(uint64_t download) {
  MutexLock lock(mutex_);
  const auto place = waiting_.insert(download);
  changed_.wait(lock,
                [&]() LACUNA_REQUIRES(mutex_) { return free_ > 0 && place == waiting_.begin(); });
  waiting_.erase(place);
  if (--free_ > 0) changed_.notify_all();
  return {nullptr, [this](void*) {
            const MutexLock ending(mutex_);
            ++free_;
            changed_.notify_all();
          }};
}

size_t Turns::waiting() const {
  const MutexLock lock(mutex_);
  return waiting_.size();
}

}  // namespace lacuna::sync
