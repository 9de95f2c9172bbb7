#include "base/thread_pool.h"

#include <chrono>
#include <system_error>
#include <utility>

namespace lacuna {

void ThreadPool::Run(std::function<void()> job) {
  {
    const std::scoped_lock lock(mutex_);
    if (stopped_) return;
    if (jobs_.size() >= idle_ && threads_.size() < threads_max_) StartThreadLocked();
    jobs_.push_back(std::move(job));
  }
  changed_.notify_one();
}

void ThreadPool::Stop() {
  Threads ending;
  {
    const std::scoped_lock lock(mutex_);
    stopped_ = true;
    ending.swap(threads_);
    ending.push_back(std::move(retired_));
  }
  changed_.notify_all();
}

void ThreadPool::StartThreadLocked() {
  const auto slot = threads_.emplace(threads_.end());
  try {
    *slot = std::jthread([this, slot] { Work(slot); });
  } catch (const std::system_error&) {
    threads_.erase(slot);
    if (threads_.empty()) throw;  // Otherwise the job can wait for a thread that exists.
  }
}

void ThreadPool::Work(Threads::iterator self) {
  constexpr auto kIdleMax = std::chrono::seconds(30);
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_;
    changed_.wait_for(lock, kIdleMax, [this] { return stopped_ || !jobs_.empty(); });
    --idle_;
    if (stopped_) return;
    if (jobs_.empty()) break;
    std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    std::exchange(job, nullptr)();
    lock.lock();
  }
  const std::jthread previous = std::exchange(retired_, std::move(*self));
  threads_.erase(self);
  lock.unlock();
}

}  // namespace lacuna
