// Threads for work that blocks. They start on demand and end when idle, so a quiet node has none.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <list>
#include <mutex>
#include <thread>

namespace lacuna::net {

class BlockingPool {
 public:
  explicit BlockingPool(size_t threads_max) : threads_max_(threads_max) {}
  // Finishes the work that is queued.
  ~BlockingPool();

  // Work starts in the order given. The caller bounds the queue, by waiting for its own work.
  void Submit(std::function<void()> work);

 private:
  using Threads = std::list<std::thread>;
  void StartThreadLocked();
  void Work(Threads::iterator self);

  const size_t threads_max_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::function<void()>> queue_;
  Threads threads_;
  std::thread retired_;  // The last one that ended, for the next to join.
  size_t idle_ = 0;
  bool stopping_ = false;
};

}  // namespace lacuna::net
