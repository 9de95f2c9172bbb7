// Threads for calls that block. They start on demand, so a host that fetches nothing has none.
#pragma once

#include <condition_variable>
#include <cstddef>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace lacuna::fill {

// Thread-safe. Jobs start in order.
class Workers {
 public:
  explicit Workers(size_t threads_max) : threads_max_(threads_max) {}
  Workers(const Workers&) = delete;
  Workers& operator=(const Workers&) = delete;
  ~Workers() { Stop(); }

  void Run(std::function<void()> job);
  // Waits for the jobs that have started. The rest, and any that come later, never run.
  void Stop();

 private:
  void Work();

  const size_t threads_max_;
  std::mutex mutex_;
  std::condition_variable wake_;
  std::deque<std::function<void()>> jobs_;
  std::vector<std::jthread> threads_;
  size_t idle_ = 0;
  bool stopped_ = false;
};

}  // namespace lacuna::fill
