#include "base/thread_pool.h"

#include <chrono>
#include <system_error>
#include <utility>

#include "base/clock.h"

namespace lacuna {

void ThreadPool::Run(std::function<void()> job) {
  const std::scoped_lock lock(mutex_);
  if (stopped_) return;
  if (!idle_.empty()) {
    idle_.back()->notify_one();
    idle_.pop_back();
  } else if (threads_.size() < threads_max_) {
    StartThreadLocked();
  }
  jobs_.push_back(std::move(job));
}

void ThreadPool::Stop() {
  Threads ending;  // Joined after the lock is released.
  const std::scoped_lock lock(mutex_);
  stopped_ = true;
  for (std::condition_variable* wake : std::exchange(idle_, {})) wake->notify_one();
  ending.swap(threads_);
  ending.push_back(std::move(retired_));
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

// False if the pool has stopped, or this thread has been idle for too long.
bool ThreadPool::AwaitJob(std::unique_lock<std::mutex>& lock) {
  const Deadline give_up = After(std::chrono::seconds(30));
  std::condition_variable wake;
  while (!stopped_ && jobs_.empty()) {
    if (Clock::now() >= give_up) return false;
    idle_.push_back(&wake);
    wake.wait_until(lock, give_up);
    std::erase(idle_, &wake);
  }
  return !stopped_;
}

void ThreadPool::Work(Threads::iterator self) {
  std::unique_lock lock(mutex_);
  while (AwaitJob(lock)) {
    std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    std::exchange(job, nullptr)();
    lock.lock();
  }
  if (stopped_) return;
  const std::jthread previous = std::exchange(retired_, std::move(*self));
  threads_.erase(self);
  lock.unlock();
}

}  // namespace lacuna
