#include "base/thread_pool.h"

#include <utility>

#include "base/executor.h"

namespace lacuna {

void ThreadPool::Run(std::function<void()> job) {
  const MutexLock lock(mutex_);
  if (stopped_) return;
  jobs_.push_back(std::move(job));
  if (threads_ == threads_max_) return;
  ++threads_;
  RunInBackground([this] { Work(); });
}

void ThreadPool::Stop() {
  MutexLock lock(mutex_);
  stopped_ = true;
  ended_.wait(lock.native(), [this]() LACUNA_REQUIRES(mutex_) { return threads_ == 0; });
}

void ThreadPool::Work() {
  MutexLock lock(mutex_);
  while (!stopped_ && !jobs_.empty()) {
    std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    std::exchange(job, nullptr)();
    lock.lock();
  }
  if (--threads_ == 0) ended_.notify_all();
}

}  // namespace lacuna
