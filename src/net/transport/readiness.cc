#include "net/transport/readiness.h"

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/cancel_at.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace lacuna::net {

namespace asio = boost::asio;

Readiness::Readiness(const Executor& executor, int fd)
    : descriptor_(executor, fd), read_timer_(executor), write_timer_(executor) {}

Readiness::~Readiness() { descriptor_.release(); }

Task<bool> Readiness::Readable(Deadline deadline) {
  return Wait(Descriptor::wait_read, read_timer_, deadline);
}

Task<bool> Readiness::Writable(Deadline deadline) {
  return Wait(Descriptor::wait_write, write_timer_, deadline);
}

Task<bool> Readiness::Wait(Descriptor::wait_type kind, asio::steady_timer& timer,
                           Deadline deadline) {
  if (Clock::now() >= deadline) co_return false;
  if (deadline == Deadline::max()) {
    const auto [error] = co_await descriptor_.async_wait(kind, asio::as_tuple(asio::use_awaitable));
    co_return error != asio::error::operation_aborted;
  }
  const auto [error] = co_await descriptor_.async_wait(
      kind, asio::cancel_at(timer, deadline, asio::as_tuple(asio::use_awaitable)));
  co_return error != asio::error::operation_aborted;
}

}  // namespace lacuna::net
