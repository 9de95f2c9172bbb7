#include "net/http/blocking_pool.h"

#include <chrono>
#include <system_error>
#include <utility>

namespace lacuna::net {

BlockingPool::~BlockingPool() {
  {
    const std::scoped_lock lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_all();
  for (std::thread& thread : threads_) thread.join();
  if (retired_.joinable()) retired_.join();
}

void BlockingPool::Submit(std::function<void()> work) {
  {
    const std::scoped_lock lock(mutex_);
    if (queue_.size() >= idle_ && threads_.size() < threads_max_) StartThreadLocked();
    queue_.push_back(std::move(work));
  }
  changed_.notify_one();
}

void BlockingPool::StartThreadLocked() {
  const auto slot = threads_.emplace(threads_.end());
  try {
    *slot = std::thread([this, slot] { Work(slot); });
  } catch (const std::system_error&) {
    threads_.erase(slot);
    if (threads_.empty()) throw;  // Otherwise the work can wait for a thread that exists.
  }
}

void BlockingPool::Work(Threads::iterator self) {
  constexpr auto kIdleMax = std::chrono::seconds(30);
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_;
    changed_.wait_for(lock, kIdleMax, [this] { return stopping_ || !queue_.empty(); });
    --idle_;
    if (queue_.empty()) break;
    std::function<void()> work = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    std::exchange(work, nullptr)();
    lock.lock();
  }
  if (stopping_) return;
  std::thread previous = std::exchange(retired_, std::move(*self));
  threads_.erase(self);
  lock.unlock();
  if (previous.joinable()) previous.join();
}

}  // namespace lacuna::net
