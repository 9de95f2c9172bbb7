// Coroutines on Asio. Each runs on an executor with one thread, so needs no lock against its
// neighbours, and reports failure as a value.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/this_coro.hpp>
#include <memory>
#include <stop_token>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/result.h"

// LACUNA_TRY and LACUNA_ASSIGN for coroutines.
#define LACUNA_CO_TRY(...)                                           \
  do {                                                               \
    if (const auto lacuna_tried = (__VA_ARGS__); !lacuna_tried.ok()) \
      co_return lacuna_tried.error();                                \
  } while (false)
// NOLINTBEGIN(bugprone-macro-parentheses): `target` may be a declaration.
#define LACUNA_CO_ASSIGN(target, ...)                                                         \
  auto LACUNA_JOIN(result_, __LINE__) = (__VA_ARGS__);                                        \
  if (!LACUNA_JOIN(result_, __LINE__).ok()) co_return LACUNA_JOIN(result_, __LINE__).error(); \
  target = std::move(LACUNA_JOIN(result_, __LINE__).value())
// NOLINTEND(bugprone-macro-parentheses)

namespace lacuna::net {

template <typename T = void>
using Task = boost::asio::awaitable<T>;
using Executor = boost::asio::any_io_executor;

// Starts `task` in the background. An exception that escapes it ends the process.
void Spawn(const Executor& executor, Task<> task);

// Runs `task`, and whatever it spawns, to the end on the calling thread. Fails, without running
// it, only if the process is out of descriptors.
Status RunHere(Task<> task);

// T is a Status or a Result.
template <typename T>
T RunHere(Task<T> task) {
  T result = Error{};
  const auto keep = [&]() -> Task<> { result = co_await std::move(task); };
  LACUNA_TRY(RunHere(keep()));
  return result;
}

// Runs the tasks side by side, and returns when all have ended.
Task<> All(std::vector<Task<>> tasks);

// Lets the other tasks of this executor run.
Task<> Yield();

// Wakes one waiting task. A Notify() with nobody waiting makes the next wait return at once.
class Signal {
 public:
  explicit Signal(const Executor& executor);

  // Safe from any thread, while the executor exists.
  void Notify() const;
  // Returns false if `deadline` came first.
  Task<bool> Wait(Deadline deadline = Deadline::max()) const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

// Returns false if it was stopped first.
Task<bool> SleepUntil(Deadline deadline, std::stop_token stop = {});

}  // namespace lacuna::net
