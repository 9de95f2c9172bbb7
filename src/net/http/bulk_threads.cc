#include "net/http/bulk_threads.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/steady_timer.hpp>
#include <stdexcept>
#include <thread>

namespace lacuna::net {

namespace asio = boost::asio;

struct BulkThreads::Loop {
  Loop() = default;
  Loop(const Loop&) = delete;
  Loop& operator=(const Loop&) = delete;
  ~Loop() { open.reset(); }

  long borrowers() const { return executor.use_count() - 1; }

  asio::io_context context{1};
  asio::steady_timer first{context};  // It makes Asio open its descriptors.
  asio::executor_work_guard<asio::io_context::executor_type> open{context.get_executor()};
  std::shared_ptr<const Executor> executor = std::make_shared<Executor>(context.get_executor());
  std::jthread thread{[this] { context.run(); }};
};

BulkThreads::BulkThreads(size_t threads_max) : threads_max_(threads_max) {}
BulkThreads::~BulkThreads() = default;

std::shared_ptr<const Executor> BulkThreads::Borrow() {
  const MutexLock lock(mutex_);
  const auto is_busy = [](const std::unique_ptr<Loop>& loop) { return loop->borrowers() > 0; };
  if (loops_.size() < threads_max_ && std::ranges::all_of(loops_, is_busy)) {
    try {
      loops_.push_back(std::make_unique<Loop>());
    } catch (const std::runtime_error& error) {  // Out of threads or descriptors.
      spdlog::debug("large replies go on sharing {} threads: {}", loops_.size(), error.what());
    }
  }
  if (loops_.empty()) return nullptr;
  return (*std::ranges::min_element(loops_, {}, &Loop::borrowers))->executor;
}

}  // namespace lacuna::net
