#include "net/transport/task.h"

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <exception>
#include <optional>

namespace lacuna::net {

namespace asio = boost::asio;

void Spawn(const Executor& executor, Task<> task) {
  asio::co_spawn(executor, std::move(task), [](const std::exception_ptr& thrown) {
    if (thrown) std::rethrow_exception(thrown);
  });
}

Status RunHere(Task<> task) {
  std::optional<asio::io_context> context;
  try {
    context.emplace(1);
    // The first timer makes Asio open its descriptors, which is the one step that can fail.
    const asio::steady_timer first(*context);
  } catch (const boost::system::system_error& error) {
    return Fail(Code::kUnavailable, Reason::kNoDescriptors,
                "can't use the network: {}; raise the limit on open files", error.code().message());
  }
  Spawn(context->get_executor(), std::move(task));
  context->run();
  return {};
}

Task<> All(std::vector<Task<>> tasks) {
  const Executor executor = co_await asio::this_coro::executor;
  const Signal ended(executor);
  size_t running = tasks.size();
  const auto run = [&](Task<> task) -> Task<> {
    co_await std::move(task);
    if (--running == 0) ended.Notify();
  };
  for (Task<>& task : tasks) Spawn(executor, run(std::move(task)));
  if (!tasks.empty()) co_await ended.Wait();
}

Task<> Yield() { co_await asio::post(co_await asio::this_coro::executor, asio::use_awaitable); }

struct Signal::State {
  explicit State(const Executor& executor) : timer(executor) {}

  asio::steady_timer timer;
  bool notified = false;
};

Signal::Signal(const Executor& executor) : state_(std::make_shared<State>(executor)) {}

void Signal::Notify() const {
  // The waiter may destroy this object as soon as the post is queued, hence the copies.
  const Executor executor = state_->timer.get_executor();
  asio::post(executor, [state = state_] {
    state->notified = true;
    state->timer.cancel();
  });
}

Task<bool> Signal::Wait(Deadline deadline) const {
  if (!state_->notified) {
    state_->timer.expires_at(deadline);
    co_await state_->timer.async_wait(asio::as_tuple(asio::use_awaitable));
  }
  co_return std::exchange(state_->notified, false);
}

Task<bool> SleepUntil(Deadline deadline, std::stop_token stop) {
  const Signal stopped(co_await asio::this_coro::executor);
  const std::stop_callback on_stop(stop, [&] { stopped.Notify(); });
  co_await stopped.Wait(deadline);
  co_return !stop.stop_requested();
}

}  // namespace lacuna::net
