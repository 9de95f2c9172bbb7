// An event loop that is not limited to one core's worth of TLS.
//
// It has a few threads, each with its own sockets and timers. Its tasks run one at a time, as on
// any executor, because they run under one lock. A Stream lets go of that lock while it encrypts,
// decrypts or calls the kernel. So connections work side by side, each stays in one core's cache,
// and none hands anything to another thread to reach the state that all share.
// journal/fast-herd.md has the measurements.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/mutex.h"
#include "net/transport/task.h"

namespace lacuna::net {

class Crew {
 public:
  // The first thread is the one that calls Run(). The others start when they are first of use.
  explicit Crew(size_t threads_max);
  Crew(const Crew&) = delete;
  Crew& operator=(const Crew&) = delete;
  ~Crew();

  // Null unless `executor` is a crew's.
  static Crew* Of(const Executor& executor);
  // Runs a task that moves many bytes on the thread that has the fewest such, with that thread's
  // executor. Outside a crew, it runs it in place.
  static Task<> Apart(Task<> task);

  // The first thread's. It never runs anything during the call that gives it.
  const Executor& executor() const { return executor_; }
  // Returns when no task is left.
  void Run();
  // From now on a thread rests this long whenever it has run out of work, unless it is roused. Both
  // are safe from any thread.
  void SetRest(Duration rest) { rest_ = rest; }
  void Rouse();

  // For its tasks. Those of other threads run meanwhile, so `work` must touch nothing that they do.
  void Aside(const std::function<void()>& work);

 private:
  struct Seat;
  class SeatExecutor;

  Seat& EmptiestSeat();
  void Work(Seat& seat);
  void TakeTurn();
  void EndTurn();

  const size_t threads_max_;
  Mutex turn_;
  std::vector<std::unique_ptr<Seat>> seats_;  // Only tasks change it.
  Executor executor_;
  std::atomic<Duration> rest_{};
  Mutex rest_mutex_;
  std::condition_variable roused_;
  uint64_t rousings_ LACUNA_GUARDED_BY(rest_mutex_) = 0;
};

}  // namespace lacuna::net
