// An event loop that is not limited to one core's worth of TLS.
//
// Its tasks run one at a time, as on any executor. But while encrypting, decrypting and the system
// calls around them take most of a thread, more threads join, and a Stream does that work aside.
// journal/relay-cost.md has the measurements.
#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <cstddef>
#include <functional>

#include "base/thread_pool.h"
#include "net/transport/task.h"

namespace lacuna::net {

class Crew {
 public:
  explicit Crew(size_t helpers_max);
  Crew(const Crew&) = delete;
  Crew& operator=(const Crew&) = delete;
  // The context must have run out of work.
  ~Crew() { helpers_.Stop(); }

  // Null unless `executor` is a crew's.
  static Crew* Of(const Executor& executor);

  const Executor& executor() const { return executor_; }
  // For the owner's thread to run. Nothing else may be given to it directly.
  boost::asio::io_context& context() { return context_; }
  // Safe from any thread.
  bool helped() const { return helping_ > 0; }

  // The rest is for its tasks. Call this after work that could have been done aside.
  void CallHelpIfBusy();
  // Other tasks run meanwhile, so `work` must touch nothing that they do.
  Task<> Aside(std::function<void()> work);

 private:
  boost::asio::io_context context_;
  const Executor executor_;
  const size_t helpers_max_;
  std::atomic<size_t> helping_ = 0;
  ThreadPool helpers_;
};

}  // namespace lacuna::net
