// Threads for calls that block. They start on demand and end when idle, so a quiet node has none.
#pragma once

#include <condition_variable>
#include <cstddef>
#include <deque>
#include <functional>
#include <list>
#include <mutex>
#include <thread>
#include <vector>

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
  using Threads = std::list<std::jthread>;
  void StartThreadLocked();
  bool AwaitJob(std::unique_lock<std::mutex>& lock);
  void Work(Threads::iterator self);

  const size_t threads_max_;
  std::mutex mutex_;
  std::deque<std::function<void()>> jobs_;
  Threads threads_;
  std::jthread retired_;                        // The last one that ended, for the next to join.
  std::vector<std::condition_variable*> idle_;  // Latest last, whose caches are still warm.
  bool stopped_ = false;
};

}  // namespace lacuna
