#include "net/transport/crew.h"

#include <sys/resource.h>

#include <boost/asio/async_result.hpp>
#include <boost/asio/defer.hpp>
#include <boost/asio/dispatch.hpp>
#include <boost/asio/strand.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <utility>

#include "base/clock.h"

namespace lacuna::net {
namespace {

namespace asio = boost::asio;

constexpr Duration kPeriod = std::chrono::milliseconds(4);
constexpr double kBusyShare = 0.8;
constexpr Duration kShift = std::chrono::milliseconds(250);

// True at most once a period. Beside other busy programs a thread gets only part of a core, and is
// busy if it has never slept.
bool ThreadIsBusy() {
  struct Use {
    Deadline at;
    Duration time{};
    long sleeps = 0;
  };
  thread_local Use last;
  const Deadline now = Clock::now();
  if (now - last.at < kPeriod) return false;
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  const Duration time = std::chrono::seconds(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
                        std::chrono::microseconds(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
  const Use before = std::exchange(last, {now, time, usage.ru_nvcsw});
  return last.sleeps == before.sleeps || time - before.time > kBusyShare * (now - before.at);
}

// How a context knows its crew.
struct CrewService final : asio::execution_context::service {
  using key_type = CrewService;  // NOLINT(*-identifier-naming): Asio's name.
  explicit CrewService(asio::execution_context& context, Crew* of = nullptr)
      : service(context), crew(of) {}
  void shutdown() override {}

  Crew* crew;
};

}  // namespace

Crew::Crew(size_t helpers_max)
    : context_(static_cast<int>(helpers_max + 1)),
      executor_(helpers_max > 0 ? Executor(asio::make_strand(context_)) : context_.get_executor()),
      helpers_max_(helpers_max),
      helpers_(helpers_max) {
  asio::make_service<CrewService>(context_, this);
}

Crew* Crew::Of(const Executor& executor) {
  return asio::use_service<CrewService>(asio::query(executor, asio::execution::context)).crew;
}

void Crew::CallHelpIfBusy() {
  if (helping_ == helpers_max_ || !ThreadIsBusy()) return;
  ++helping_;
  helpers_.Run([this] {
    context_.run_for(kShift);
    --helping_;
  });
}

Task<> Crew::Aside(std::function<void()> work) {
  const auto start = [&](auto resume) {
    asio::defer(context_, [this, &work, resume = std::move(resume)]() mutable {
      work();
      asio::dispatch(executor_, std::move(resume));
    });
  };
  co_await asio::async_initiate<const asio::use_awaitable_t<>&, void()>(start, asio::use_awaitable);
}

}  // namespace lacuna::net
