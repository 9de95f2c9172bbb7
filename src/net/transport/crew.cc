#include "net/transport/crew.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/execution.hpp>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <stdexcept>
#include <thread>
#include <utility>

namespace lacuna::net {
namespace {

namespace asio = boost::asio;

// Most turns are over sooner than a thread could sleep and be woken.
constexpr Duration kSpinMax = std::chrono::microseconds(20);
// A shorter rest saves few wake-ups, and is asked for only on a link that it could leave idle.
constexpr Duration kRestMin = std::chrono::milliseconds(2);

// How a context knows its crew.
struct CrewService final : asio::execution_context::service {
  using key_type = CrewService;  // NOLINT(*-identifier-naming): Asio's name.
  explicit CrewService(asio::execution_context& context, Crew* of = nullptr)
      : service(context), crew(of) {}
  void shutdown() override {}

  Crew* crew;
};

}  // namespace

// One thread.
struct Crew::Seat {
  explicit Seat(Crew& crew) { asio::make_service<CrewService>(context, &crew); }

  asio::io_context context{1};
  asio::steady_timer first{context};  // It makes Asio open its descriptors.
  asio::executor_work_guard<asio::io_context::executor_type> open{context.get_executor()};
  size_t tasks = 0;  // That Apart() has put here.
  std::jthread thread;
};

// NOLINTBEGIN(*-identifier-naming): Asio's names.
class Crew::SeatExecutor {
 public:
  SeatExecutor(Crew& crew, Seat& seat) : crew_(&crew), context_(&seat.context) {}

  bool operator==(const SeatExecutor&) const noexcept = default;
  asio::execution_context& query(asio::execution::context_t /*which*/) const { return *context_; }
  static constexpr asio::execution::blocking_t query(asio::execution::blocking_t /*which*/) {
    return asio::execution::blocking_t::never;
  }

  template <typename Step>
  void execute(Step step) const {
    asio::post(*context_, [crew = crew_, step = std::move(step)]() mutable {
      crew->TakeTurn();
      Step(std::move(step))();  // What it holds is released within the turn too.
      crew->EndTurn();
    });
  }

 private:
  Crew* crew_;
  asio::io_context* context_;
};
// NOLINTEND(*-identifier-naming)

Crew::Crew(size_t threads_max) : threads_max_(threads_max) {
  executor_ = SeatExecutor(*this, *seats_.emplace_back(std::make_unique<Seat>(*this)));
}

Crew::~Crew() = default;

Crew* Crew::Of(const Executor& executor) {
  return asio::use_service<CrewService>(asio::query(executor, asio::execution::context)).crew;
}

Task<> Crew::Apart(Task<> task) {
  const Executor here = co_await asio::this_coro::executor;
  Crew* const crew = Of(here);
  if (crew == nullptr) co_return co_await std::move(task);
  Seat& seat = crew->EmptiestSeat();
  const Signal ended(here);
  const auto run = [](Task<> work, Seat& taken, Signal then) -> Task<> {
    co_await std::move(work);
    --taken.tasks;
    then.Notify();
  };
  ++seat.tasks;
  Spawn(SeatExecutor(*crew, seat), run(std::move(task), seat, ended));
  co_await ended.Wait();
}

Crew::Seat& Crew::EmptiestSeat() {
  Seat& emptiest = **std::ranges::min_element(seats_, {}, &Seat::tasks);
  if (emptiest.tasks == 0 || seats_.size() >= threads_max_) return emptiest;
  try {
    auto added = std::make_unique<Seat>(*this);
    added->thread = std::jthread([this, &seat = *added] { Work(seat); });
    return *seats_.emplace_back(std::move(added));
  } catch (const std::runtime_error& error) {  // Out of threads or descriptors.
    spdlog::debug("connections go on sharing {} threads: {}", seats_.size(), error.what());
    return emptiest;
  }
}

void Crew::Run() {
  Seat& first = *seats_.front();
  first.open.reset();
  Work(first);
  for (const auto& seat : seats_) {
    seat->open.reset();
    seat->thread = {};
  }
}

void Crew::Work(Seat& seat) {
  for (uint64_t seen = 0; seat.context.run_one() > 0;) {
    if (rest_.load() < kRestMin) continue;
    seat.context.poll();
    MutexLock lock(rest_mutex_);
    roused_.wait_for(lock.native(), rest_.load(), [&]() LACUNA_REQUIRES(rest_mutex_) {
      return std::exchange(seen, rousings_) != rousings_;
    });
  }
}

void Crew::Rouse() {
  const MutexLock lock(rest_mutex_);
  ++rousings_;
  roused_.notify_all();
}

void Crew::Aside(const std::function<void()>& work) {
  EndTurn();
  work();
  TakeTurn();
}

void Crew::TakeTurn() LACUNA_UNCHECKED {
  if (turn_.try_lock()) return;
  for (const Deadline end = After(kSpinMax); Clock::now() < end;) {
    if (turn_.try_lock()) return;
  }
  turn_.lock();
}

void Crew::EndTurn() LACUNA_UNCHECKED { turn_.unlock(); }

}  // namespace lacuna::net
