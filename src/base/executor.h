// The process's one set of threads for work that blocks.
//
// Threads start on demand and end when idle. If the system has no more to give, or there are
// kExecutorThreadsMax, a job waits for one: running out of threads is never an error.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>
#include <utility>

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

// A value that is worked out in the background, or by Take() if no thread has begun to by then.
template <typename T>
class BackgroundValue {
 public:
  explicit BackgroundValue(std::function<T()> make)
      : make_(std::move(make)), job_([this](const std::stop_token&) { Make(); }) {}

  // Call it at most once.
  T Take() {
    Make();
    return *std::move(value_);
  }

 private:
  void Make() {
    std::call_once(made_, [this] { value_.emplace(make_()); });
  }

  std::function<T()> make_;
  std::once_flag made_;
  std::optional<T> value_;
  BackgroundJob job_;
};

}  // namespace lacuna
