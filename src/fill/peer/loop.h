// The executor on which links, downloads and uploads live, and the threads that block for it.
#pragma once

#include <atomic>
#include <boost/asio/post.hpp>
#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/thread_pool.h"
#include "net/transport/crew.h"
#include "net/transport/task.h"

namespace lacuna::fill::peer {

class Loop {
 public:
  net::Executor executor() { return crew_.executor(); }
  // Returns when no task is left.
  void Run();
  // From now on the loop rests this long whenever it has run out of work, unless it is roused.
  void SetRest(Duration rest) { rest_ = rest; }
  // Cuts a rest short. Safe from any thread.
  void Rouse();
  // Call it after Run(), and before destroying whatever the jobs use.
  void StopWorkers();

  // Safe from any thread.
  template <typename Step>
  void Post(Step step) {
    boost::asio::post(crew_.executor(), std::move(step));
  }

  // Each runs `job` on another thread, and then `then`, with its result, on the loop. Reads for
  // other hosts have one thread of their own, so they take little from this host's queries.
  //
  // Waking a thread costs more than hashing and writing a small piece. So the disk jobs of one turn
  // of the loop go and come back together, as far as their `bytes` are few.
  void CallOrigin(auto job, auto then) {
    origin_.Run([this, both = Chain(std::move(job), std::move(then))]() mutable { Post(both()); });
  }
  // The pieces of a `small` fill don't wait behind those of a large one.
  void Store(uint64_t bytes, bool small, auto job, auto then) {
    Gather(small ? store_first_ : store_, bytes, Chain(std::move(job), std::move(then)));
  }
  void Serve(uint64_t bytes, auto job, auto then) {
    Gather(serve_, bytes, Chain(std::move(job), std::move(then)));
  }

 private:
  static constexpr size_t kOriginThreadsMax = 128;

  // Returns what is to follow it on the loop.
  using Job = std::function<std::function<void()>()>;
  struct DiskQueue {
    ThreadPool workers;
    std::vector<Job> gathered;
    uint64_t gathered_bytes = 0;
  };

  static Job Chain(auto job, auto then) {
    return [job = std::move(job), then = std::move(then)]() mutable {
      return [result = job(), then = std::move(then)]() mutable { then(std::move(result)); };
    };
  }
  static size_t HelpersMax();
  static size_t StoreThreadsMax();
  void Gather(DiskQueue& queue, uint64_t bytes, Job job);
  void Launch(DiskQueue& queue);

  net::Crew crew_{HelpersMax()};
  std::atomic<Duration> rest_{};
  Mutex mutex_;
  std::condition_variable roused_;
  bool rousing_ LACUNA_GUARDED_BY(mutex_) = false;
  ThreadPool origin_{kOriginThreadsMax};
  DiskQueue store_{.workers = ThreadPool(StoreThreadsMax())};
  DiskQueue store_first_{.workers = ThreadPool(StoreThreadsMax())};
  DiskQueue serve_{.workers = ThreadPool(1)};
};

}  // namespace lacuna::fill::peer
