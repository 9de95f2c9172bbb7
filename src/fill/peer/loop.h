// The one thread on which links, downloads and uploads live, and the threads that block for it.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <cstddef>
#include <utility>

#include "base/thread_pool.h"
#include "net/transport/task.h"

namespace lacuna::fill::peer {

class Loop {
 public:
  net::Executor executor() { return context_.get_executor(); }
  // Returns when no task is left.
  void Run() { context_.run(); }
  // Call it after Run(), and before destroying whatever the jobs use.
  void StopWorkers() {
    origin_.Stop();
    store_.Stop();
    serve_.Stop();
  }

  // Safe from any thread.
  template <typename Step>
  void Post(Step step) {
    boost::asio::post(context_, std::move(step));
  }

  // Each runs `job` on another thread, and then `then`, with its result, on the loop. Reads for
  // other hosts have one thread of their own, so they take little from this host's queries.
  void CallOrigin(auto job, auto then) { Offload(origin_, std::move(job), std::move(then)); }
  void Store(auto job, auto then) { Offload(store_, std::move(job), std::move(then)); }
  void Serve(auto job, auto then) { Offload(serve_, std::move(job), std::move(then)); }

 private:
  static constexpr size_t kOriginThreadsMax = 128;
  static constexpr size_t kStoreThreadsMax = 2;

  void Offload(ThreadPool& workers, auto job, auto then) {
    workers.Run([this, job = std::move(job), then = std::move(then)]() mutable {
      Post([result = job(), then = std::move(then)]() mutable { then(std::move(result)); });
    });
  }

  boost::asio::io_context context_{1};
  ThreadPool origin_{kOriginThreadsMax};
  ThreadPool store_{kStoreThreadsMax};
  ThreadPool serve_{1};
};

}  // namespace lacuna::fill::peer
