// The executor on which a host's links, downloads and uploads live, and the threads that block for
// it.
#pragma once

#include <boost/asio/post.hpp>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/thread_pool.h"
#include "net/peer/intake.h"
#include "net/transport/crew.h"
#include "net/transport/task.h"

namespace lacuna::net {

class PeerLoop {
 public:
  Executor executor() { return crew_.executor(); }
  // As in Crew.
  void Run() { crew_.Run(); }
  void SetRest(Duration rest) { crew_.SetRest(rest); }
  void Rouse() { crew_.Rouse(); }
  // Call it after Run(), and before destroying whatever the jobs use.
  void StopWorkers();

  // Safe from any thread.
  template <typename Step>
  void Post(Step step) {
    boost::asio::post(crew_.executor(), std::move(step));
  }

  // The pieces of a `small` fill don't wait behind those of a large one.
  Intake& intake(bool small) { return small ? small_intake_ : intake_; }

  // Each runs `job` on another thread, and then `then`, with its result, on the loop.
  void CallOrigin(auto job, auto then) {
    origin_.Run([this, both = Chain(std::move(job), std::move(then))]() mutable { Post(both()); });
  }
  // Reads for other hosts have few threads, so they take little from this host's queries. Those of
  // one turn of the loop go and come back together, as far as their `bytes` are few.
  void Serve(uint64_t bytes, auto job, auto then) {
    Gather(bytes, Chain(std::move(job), std::move(then)));
  }

 private:
  static constexpr size_t kOriginThreadsMax = 128;

  // Returns what is to follow it on the loop.
  using Job = std::function<std::function<void()>()>;

  static Job Chain(auto job, auto then) {
    return [job = std::move(job), then = std::move(then)]() mutable {
      return [result = job(), then = std::move(then)]() mutable { then(std::move(result)); };
    };
  }
  static size_t LinkThreadsMax();
  static size_t ServeThreadsMax();
  void Gather(uint64_t bytes, Job job);
  void Launch();

  Crew crew_{LinkThreadsMax()};
  ThreadPool origin_{kOriginThreadsMax};
  Intake intake_{crew_.executor(), Intake::Kind::kBulk};
  Intake small_intake_{crew_.executor()};
  ThreadPool serve_{ServeThreadsMax()};
  std::vector<Job> gathered_;
  uint64_t gathered_bytes_ = 0;
};

}  // namespace lacuna::net
