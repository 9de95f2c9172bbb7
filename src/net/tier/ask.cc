#include "net/tier/ask.h"

#include <algorithm>
#include <optional>

#include "net/transport/socket.h"

namespace lacuna::net {
namespace {

using namespace std::chrono_literals;
using Kind = Outcome::Kind;

constexpr Duration kRetryFirst = 100ms;
constexpr Duration kRetryMax = 500ms;
constexpr Duration kSilenceOfTheDead = 2s;
constexpr Duration kUnknownOutcomePatience = 15s;

Outcome Accept(const Question& question, const Address& from, const Response& response) {
  const Status accepted = question.accept(from, response.body);
  if (accepted.ok()) return {};
  return {Kind::kFailed, WithContext(from.ToString(), accepted.error())};
}

class Race {
 public:
  Race(Origins& origins, const std::vector<Address>& order, const Question& question,
       const Limit& limit, const Executor& executor)
      : origins_(origins),
        question_(question),
        limit_(limit),
        executor_(executor),
        changed_(executor),
        hedge_delay_(std::max(origins.HedgeDelay(),
                              question.prefers_first ? kSilenceOfTheDead : Duration())),
        patience_end_(Sooner(limit.deadline, origins.options().overload_patience)) {
    for (const Address& address : order) runners_.push_back({.address = address});
  }

  Task<Status> Run() {
    const std::stop_callback on_stop(limit_.stop, [this] { changed_.Notify(); });
    while (!verdict_) {
      if (limit_.stop.stop_requested()) {
        verdict_ = Cancelled();
      } else if (Clock::now() >= limit_.deadline) {
        verdict_ = Late();
      } else if (const std::optional<Deadline> wake = StartWhatIsDue()) {
        co_await changed_.Wait(std::min(*wake, limit_.deadline));
      } else {
        verdict_ = Exhausted(Failures());
      }
    }
    ended_.request_stop();
    while (running_ > 0) co_await changed_.Wait();
    co_return *verdict_;
  }

 private:
  struct Runner {
    Address address;
    std::optional<Deadline> started;  // Set while it runs.
    Deadline due;                     // Deadline::max(): never again.
    Duration retry = kRetryFirst;
    std::optional<Error> failure;
  };

  // Returns when to look again, or nothing if nobody is left to ask or wait for.
  std::optional<Deadline> StartWhatIsDue() {
    while (true) {
      Runner* next = nullptr;
      for (Runner& runner : runners_) {
        if (!runner.started && (next == nullptr || runner.due < next->due)) next = &runner;
      }
      Deadline due = next != nullptr ? next->due : Deadline::max();
      if (running_ > 0) due = std::max(due, next_hedge_);
      if (due == Deadline::max() && running_ == 0) return std::nullopt;
      if (next == nullptr || due > Clock::now()) return due;
      if (running_++ > 0) ++origins_.counters().hedges;
      // Each further silence makes it likelier that the trouble is ours, or everyone's.
      next_hedge_ = After(hedge_delay_ * (1U << std::min<size_t>(running_ - 1, 8)));
      next->started = Clock::now();
      Spawn(executor_, Ask(*next));
    }
  }

  Task<> Ask(Runner& runner) {
    // A reply that needs no waiting would otherwise end this inside StartWhatIsDue(), which would
    // then send the same request again.
    co_await Yield();
    Response response;
    CallOptions options{.stop = ended_.get_token()};
    options.stall_timeout =
        question_.persistent ? std::chrono::milliseconds::max() : origins_.options().stall_timeout;
    Outcome outcome = co_await origins_.Send(runner.address, question_.request,
                                             CollectInto(response, kRequestBytesMax), options);
    if (!verdict_) {
      if (outcome.kind == Kind::kDone) outcome = Accept(question_, runner.address, response);
      Record(runner, std::move(outcome));
    }
    runner.started.reset();
    --running_;
    changed_.Notify();
  }

  void Record(Runner& runner, Outcome outcome) {
    if (outcome.kind == Kind::kDone || outcome.kind == Kind::kFinal) {
      verdict_ = outcome.kind == Kind::kDone ? Status() : Status(std::move(outcome.error));
      origins_.NoteAnswerTime(Clock::now() - *runner.started);
      for (const Runner& other : runners_) {
        if (!other.started || other.started >= runner.started) continue;
        origins_.Suspect(other.address);
        if (Clock::now() - *other.started >= kSilenceOfTheDead) origins_.MarkDown(other.address);
      }
      return;
    }
    runner.due = Deadline::max();
    if (outcome.kind == Kind::kBusy) {
      const Deadline free = origins_.BusyUntil(runner.address);
      if (free < patience_end_) runner.due = free;
    } else if (question_.persistent && outcome.error.reason != Reason::kCertificateRefused) {
      runner.due = After(Jitter(runner.retry));
      runner.retry = std::min(2 * runner.retry, kRetryMax);
    }
    runner.failure = std::move(outcome.error);
    next_hedge_ = Clock::now();
  }

  std::vector<Error> Failures() const {
    std::vector<Error> failures;
    for (const Runner& runner : runners_) {
      if (runner.failure) {
        failures.push_back(*runner.failure);
      } else if (runner.started) {
        failures.push_back(WithContext(runner.address.ToString(), TimedOut()));
      }
    }
    return failures;
  }

  Error Late() const {
    const std::vector<Error> failures = Failures();
    Error error = failures.empty() ? TimedOut() : Exhausted(failures);
    if (error.reason == Reason::kOriginsUnreachable) error.reason = Reason::kTimeout;
    return error;
  }

  Origins& origins_;
  const Question& question_;
  const Limit& limit_;
  const Executor executor_;
  const Signal changed_;
  const Duration hedge_delay_;
  const Deadline patience_end_;
  std::vector<Runner> runners_;
  size_t running_ = 0;
  Deadline next_hedge_;
  std::stop_source ended_;
  std::optional<Status> verdict_;
};

bool LeavesDoubt(const Outcome& outcome) {
  if (outcome.answered) return outcome.error.reason == Reason::kOutcomeUnknown;
  return outcome.error.reason != Reason::kUnreachable && outcome.error.code != Code::kDenied;
}

Error Unknown(const Error& last) {
  return Fail(Code::kUnavailable, Reason::kOutcomeUnknown,
              "the request may or may not have taken effect, and is safe to repeat: {}",
              last.message);
}

}  // namespace

Task<Status> AskAny(Origins& origins, std::vector<Address> order, Question question, Limit limit) {
  Race race(origins, order, question, limit, co_await boost::asio::this_coro::executor);
  co_return co_await race.Run();
}

Task<Status> AskInTurn(Origins& origins, std::vector<Address> order, Question question,
                       Limit limit) {
  const Deadline overload_end = Sooner(limit.deadline, origins.options().overload_patience);
  std::optional<Deadline> doubt_end;
  while (true) {
    std::vector<Error> failures;
    Deadline again = Deadline::max();
    for (const Address& origin : order) {
      Response response;
      Outcome outcome = co_await origins.SendWatched(origin, question.request,
                                                     CollectInto(response, kRequestBytesMax), limit,
                                                     order.size() > 1);
      if (outcome.kind == Kind::kDone) outcome = Accept(question, origin, response);
      if (outcome.kind == Kind::kDone) co_return Status();
      if (!doubt_end && LeavesDoubt(outcome)) doubt_end = After(kUnknownOutcomePatience);
      if (outcome.kind == Kind::kFinal) {
        // A conflict settles it: an origin looks for the earlier try before it reports one.
        const bool settled = !doubt_end || outcome.error.code == Code::kConflict;
        co_return settled ? outcome.error : Unknown(outcome.error);
      }
      if (outcome.kind == Kind::kBusy && origins.BusyUntil(origin) < overload_end) {
        again = std::min(again, origins.BusyUntil(origin));
      }
      failures.push_back(std::move(outcome.error));
    }
    if (doubt_end && again == Deadline::max() && Clock::now() < *doubt_end) {
      again = After(Jitter(kRetryMax));
    }
    bool going_on = again < limit.deadline;
    if (going_on) going_on = co_await SleepUntil(again, limit.stop);
    if (!going_on) co_return doubt_end ? Unknown(Exhausted(failures)) : Exhausted(failures);
  }
}

}  // namespace lacuna::net
