// Coroutines on Asio. Each runs on an executor with one thread, so needs no lock against its
// neighbours, and reports failure as a value.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <exception>
#include <memory>
#include <optional>
#include <stop_token>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/result.h"

// LACUNA_TRY and LACUNA_ASSIGN for coroutines.
#define LACUNA_CO_TRY(expression)                                       \
  do {                                                                  \
    if (auto lacuna_co_status = (expression); !lacuna_co_status.ok()) { \
      co_return std::move(lacuna_co_status).error();                    \
    }                                                                   \
  } while (false)
#define LACUNA_CO_JOIN_INNER(a, b) a##b
#define LACUNA_CO_JOIN(a, b) LACUNA_CO_JOIN_INNER(a, b)
#define LACUNA_CO_ASSIGN_INNER(result, target, expression) \
  auto result = (expression);                              \
  if (!result.ok()) co_return std::move(result).error();   \
  target = *std::move(result)
#define LACUNA_CO_ASSIGN(target, expression) \
  LACUNA_CO_ASSIGN_INNER(LACUNA_CO_JOIN(lacuna_co_result_, __COUNTER__), target, expression)

namespace lacuna::net {

template <typename T = void>
using Task = boost::asio::awaitable<T>;
using Executor = boost::asio::any_io_executor;

// Starts `task` in the background. An exception that escapes it ends the process.
void Spawn(const Executor& executor, Task<> task);

// Runs `task`, and whatever it spawns, to the end on the calling thread.
void RunHere(Task<> task);

template <typename T>
T RunHere(Task<T> task) {
  std::optional<T> result;
  const auto keep = [&]() -> Task<> { result.emplace(co_await std::move(task)); };
  RunHere(keep());
  return std::move(*result);  // NOLINT(bugprone-unchecked-optional-access): it has just run.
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
