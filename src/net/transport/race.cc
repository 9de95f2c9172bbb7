#include "net/transport/race.h"

#include <algorithm>
#include <utility>

namespace lacuna::net {
namespace {

class RealTimer final : public Timer {
 public:
  Deadline Now() const override { return Clock::now(); }
  Task<bool> Wait(const Signal& signal, Deadline deadline) override {
    return signal.Wait(deadline);
  }
};

}  // namespace

Timer& Timer::Real() {
  static auto* const timer = new RealTimer;  // NOLINT(*-owning-memory): threads outlive main()
  return *timer;
}

Race::Race(const Executor& executor, Deadline deadline, std::stop_token stop, Timer& timer)
    : executor_(executor),
      deadline_(deadline),
      stop_(std::move(stop)),
      timer_(timer),
      changed_(executor) {}

Task<> Race::Run(std::function<Deadline()> plan, OnEnd on_end) {
  const std::stop_callback on_stop(stop_, [this] { Wake(); });
  while (!over()) {
    if (stop_.stop_requested()) {
      end_ = End::kStopped;
    } else if (timer_.Now() >= deadline_) {
      end_ = End::kLate;
    } else if (const Deadline again = plan(); over() || again <= timer_.Now()) {
      continue;
    } else if (again == Deadline::max() && running_ == 0) {
      end_ = End::kExhausted;
    } else {
      co_await timer_.Wait(changed_, std::min(again, deadline_));
    }
  }
  if (on_end) on_end(*end_);
  called_off_.request_stop();
  while (running_ > 0) co_await changed_.Wait();
}

Task<> Race::Hedge(Hedging hedging, OnEnd on_end) {
  const auto plan = [this, hedging = std::move(hedging)] {
    while (true) {
      const Deadline due = std::max(hedging.next_due(), running_ > 0 ? next_hedge_ : Deadline());
      if (due > timer_.Now()) return due;
      const Duration silence = hedging.start_next();
      next_hedge_ = timer_.Now() + silence;
    }
  };
  return Run(plan, std::move(on_end));
}

Task<> Race::Gather(std::vector<Voter> voters, Duration linger) {
  auto expected = std::ranges::count(voters, true, &Voter::expected);
  std::optional<Deadline> linger_end;
  const auto ask = [&](const Voter& voter, std::stop_token stop) -> Task<> {
    const bool enough = co_await voter.ask(std::move(stop));
    if (voter.expected) --expected;
    if (enough && !linger_end) linger_end = timer_.Now() + linger;
  };
  for (const Voter& voter : voters) Start(std::bind_front(ask, std::cref(voter)));
  const auto plan = [&] {
    if (linger_end && (expected == 0 || timer_.Now() >= *linger_end)) Settle();
    return linger_end.value_or(Deadline::max());
  };
  co_await Run(plan);
}

void Race::Start(Attempt attempt) {
  ++running_;
  Spawn(executor_, Drive(std::move(attempt)));
}

void Race::Settle() {
  if (over()) return;
  end_ = End::kSettled;
  Wake();
}

Task<> Race::Drive(Attempt attempt) {
  // A reply that needs no waiting would otherwise end this inside the plan, which would then send
  // the same request again.
  co_await Yield();
  co_await attempt(called_off_.get_token());
  --running_;
  Wake();
}

}  // namespace lacuna::net
