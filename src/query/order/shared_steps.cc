#include "query/order/shared_steps.h"

namespace lacuna::query {

void SharedSteps::Reach(size_t end, size_t spare_end, const std::function<void(size_t)>& run) {
  MutexLock lock(mutex_);
  while (!failure_ && (running_.empty() ? next_ : *running_.begin()) < end) {
    if (next_ >= spare_end) {
      changed_.wait(lock.native());
      continue;
    }
    const size_t step = next_++;
    running_.insert(step);
    lock.unlock();
    std::exception_ptr failure;
    try {
      run(step);
    } catch (...) {
      failure = std::current_exception();
    }
    lock.lock();
    if (!failure_) failure_ = failure;
    if (failure || step == *running_.begin()) changed_.notify_all();
    running_.erase(step);
  }
  if (failure_) std::rethrow_exception(failure_);
}

}  // namespace lacuna::query
