// Asking several servers side by side: the one place that starts the requests, times the hedges,
// decides that it is over and calls off the rest. Callers say whom to ask and what an answer means.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <stop_token>
#include <vector>

#include "net/transport/task.h"

namespace lacuna::net {

// A race's time. Tests bring their own.
class Timer {
 public:
  static Timer& Real();
  virtual ~Timer() = default;

  virtual Deadline Now() const = 0;
  // As Signal::Wait().
  virtual Task<bool> Wait(const Signal& signal, Deadline deadline) = 0;
};

// Call one of Run(), Hedge() and Gather(), once. Each returns only when all attempts have ended.
// Everything happens on the executor's thread, though `stop` may fire on any.
class Race {
 public:
  enum class End : uint8_t {
    kSettled,
    kExhausted,  // No attempt is running, and none is planned.
    kLate,
    kStopped,
  };
  // One request. Its token stops when the race is over.
  using Attempt = std::function<Task<>(std::stop_token)>;
  // Told why the race is over, while the attempts that lost still run.
  using OnEnd = std::function<void(End)>;

  struct Hedging {
    // The earliest time at which a further server may be asked. Deadline::max() if none is left.
    std::function<Deadline()> next_due;
    // Calls Start() for that server. Returns the silence after which the next is asked as well.
    std::function<Duration()> start_next;
  };

  struct Voter {
    bool expected = true;  // It is worth a short wait, even once enough others have answered.
    // An attempt that returns whether the answers so far are enough.
    std::function<Task<bool>(std::stop_token)> ask;
  };

  explicit Race(const Executor& executor, Deadline deadline = Deadline::max(),
                std::stop_token stop = {}, Timer& timer = Timer::Real());
  Race(const Race&) = delete;
  Race& operator=(const Race&) = delete;

  // `plan` starts whatever is due, and returns when to call it again, or Deadline::max(). It is
  // also called after each attempt's end and each Wake().
  Task<> Run(std::function<Deadline()> plan, OnEnd on_end = {});
  // Asks one server. Asks the next when none is running, or the latest has been silent too long.
  Task<> Hedge(Hedging hedging, OnEnd on_end = {});
  // Asks all at once. When the answers are enough, those expected get `linger` more.
  Task<> Gather(std::vector<Voter> voters, Duration linger);

  // The attempt begins after the caller has yielded, so it can't end under the code that starts it.
  void Start(Attempt attempt);
  // Ends the race as kSettled, unless it is over.
  void Settle();
  // For Hedge(), after a failure: the next server is asked without waiting out a silence.
  void HedgeNow() { next_hedge_ = Deadline(); }
  void Wake() const { changed_.Notify(); }

  bool over() const { return end_.has_value(); }
  size_t running() const { return running_; }

 private:
  Task<> Drive(Attempt attempt);

  const Executor executor_;
  const Deadline deadline_;
  const std::stop_token stop_;
  Timer& timer_;
  const Signal changed_;
  std::stop_source called_off_;
  size_t running_ = 0;
  Deadline next_hedge_;
  std::optional<End> end_;
};

}  // namespace lacuna::net
