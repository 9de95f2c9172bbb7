// A share of the executor's threads: a queue of jobs that block, of which only so many run at once.
#pragma once

#include <condition_variable>
#include <cstddef>
#include <deque>
#include <functional>

#include "base/mutex.h"

namespace lacuna {

// Thread-safe.
class ThreadPool {
 public:
  explicit ThreadPool(size_t threads_max) : threads_max_(threads_max) {}
  ThreadPool(const ThreadPool&) = delete;
  ThreadPool& operator=(const ThreadPool&) = delete;
  ~ThreadPool() { Stop(); }

  // Jobs start in the order given. The caller bounds the queue.
  void Run(std::function<void()> job);
  // Waits for the jobs that have started. The rest, and any that come later, never run.
  void Stop();

 private:
  void Work();

  const size_t threads_max_;
  Mutex mutex_;
  std::condition_variable ended_;
  std::deque<std::function<void()>> jobs_ LACUNA_GUARDED_BY(mutex_);
  size_t threads_ LACUNA_GUARDED_BY(mutex_) = 0;  // that it has asked the executor for
  bool stopped_ LACUNA_GUARDED_BY(mutex_) = false;
};

}  // namespace lacuna
