// The process's one set of threads for work that blocks.
//
// Threads start on demand and end when idle. If the system has no more to give, or there are
// kExecutorThreadsMax, a job waits for one: running out of threads is never an error.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <stop_token>

namespace lacuna {

inline constexpr size_t kExecutorThreadsMax = 8192;

// Thread-safe. Jobs start in the order given, and nobody waits for them at exit. The caller bounds
// their number, as ThreadPool and ParallelFor do. A process that has called it must not fork.
void RunInBackground(std::function<void()> job);

// A job that does not outlive this object, as with std::jthread. It may never start at all.
class BackgroundJob {
 public:
  explicit BackgroundJob(std::function<void(const std::stop_token&)> job);
  BackgroundJob(const BackgroundJob&) = delete;
  BackgroundJob& operator=(const BackgroundJob&) = delete;
  // Stops the token, and waits if the job has started.
  ~BackgroundJob();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace lacuna
