#include "mirror/upkeep/tenancy.h"

#include <algorithm>
#include <optional>

namespace lacuna::mirror {
namespace {

// How long a takeover holds up new fills, for the reads and openings that are under way to end.
constexpr Duration kSettleWaitMax = std::chrono::milliseconds(100);
constexpr Duration kLookAgainMin = std::chrono::milliseconds(10);

Error Cancelled() { return Fail(Code::kCancelled, Reason::kCancelled, "the fill was cancelled"); }

bool LacksRoom(const Result<std::shared_ptr<Admission>>& outcome) {
  return !outcome.ok() && outcome.error().code == Code::kNoSpace;
}

}  // namespace

Tenancy::Seat::Seat(Tenancy& tenancy, Tenant tenant, uint64_t bytes, Opener open,
                    std::stop_token stop)
    : tenancy_(tenancy),
      tenant_(tenant),
      bytes_(bytes),
      open_(std::move(open)),
      stop_(std::move(stop)) {}

Tenancy::Seat::~Seat() {
  const MutexLock lock(tenancy_.mutex_);
  tenancy_.seated_.erase(this);
}

std::shared_ptr<Admission> Tenancy::Seat::Peek() {
  used_at_ = Clock::now();
  const MutexLock lock(fill_mutex_);
  return fill_;
}

Result<std::shared_ptr<Admission>> Tenancy::Seat::Take() {
  if (auto fill = Peek()) return fill;
  const MutexLock one_taker(take_mutex_);
  if (auto fill = Peek()) return fill;
  return tenancy_.Admit(*this);
}

void Tenancy::Seat::GiveUp() {
  std::shared_ptr<Admission> ending;  // It ends after the lock.
  const MutexLock lock(tenancy_.mutex_);
  ending = Exchange(nullptr);
  tenancy_.takeovers_ += tenancy_.seated_.erase(this);
}

std::shared_ptr<Admission> Tenancy::Seat::Exchange(std::shared_ptr<Admission> fill) {
  used_at_ = Clock::now();
  const MutexLock lock(fill_mutex_);
  return std::exchange(fill_, std::move(fill));
}

std::shared_ptr<void> Tenancy::CountReservation(uint64_t tenant) {
  const MutexLock lock(mutex_);
  ++reservations_;
  if (tenant != 0) spillers_.insert(tenant);
  return {nullptr, [this, tenant](void*) {
            const MutexLock ending(mutex_);
            spillers_.extract(tenant);
            --reservations_;
            ++departures_;
            changed_.notify_all();
          }};
}

std::shared_ptr<void> Tenancy::CountAsWaiting(uint64_t tenant) {
  const MutexLock lock(mutex_);
  held_back_.insert(tenant);
  ++queue_changes_;
  changed_.notify_all();
  return {nullptr, [this, tenant](void*) {
            const MutexLock ending(mutex_);
            held_back_.extract(tenant);
          }};
}

bool Tenancy::SpillWillEndLocked() const {
  return std::ranges::any_of(spillers_, [&](uint64_t tenant) LACUNA_REQUIRES(mutex_) {
    const auto queued = queue_.lower_bound({tenant, nullptr});
    return queued == queue_.end() || queued->first != tenant;
  });
}

uint64_t Tenancy::waiting() const {
  const MutexLock lock(mutex_);
  return queue_.size();
}

void Tenancy::FillEnded() {
  const MutexLock lock(mutex_);
  --fills_;
  ++departures_;
  changed_.notify_all();
}

Tenancy::Outcome Tenancy::Admit(Seat& seat) {
  const MutexLock lock(mutex_);
  if (!changed_.wait(mutex_, seat.stop_, [&]() LACUNA_REQUIRES(mutex_) { return !taking_over_; }))
    return Cancelled();
  Outcome outcome = Attempt(seat);
  const bool may_wait = seat.tenant_.purpose == Purpose::kQuery && seat.bytes_ < budget_.bytes();
  if (!LacksRoom(outcome) || !may_wait) return outcome;
  const auto place = queue_.emplace(seat.tenant_.number, &seat).first;
  ++queue_changes_;
  changed_.notify_all();
  outcome = AwaitRoom(seat, outcome.error());
  queue_.erase(place);
  ++queue_changes_;
  changed_.notify_all();
  return outcome;
}

Tenancy::Outcome Tenancy::AwaitRoom(Seat& seat, Error refusal) {
  const Deadline disk_deadline = After(patience_);
  const auto first = [&]() LACUNA_REQUIRES(mutex_) {
    return queue_.begin()->second == &seat && !taking_over_;
  };
  for (std::optional<Deadline> due;;) {
    if (!changed_.wait(mutex_, seat.stop_, first) || seat.stop_.stop_requested())
      return Cancelled();
    if (!due) due = After(patience_);
    const bool overdue = Clock::now() >= *due;
    const uint64_t surveyed = queue_changes_;
    const Neighbours others = SurveyLocked(seat, overdue);
    // No eviction mends a full disk, so only running fills' reservations are worth waiting for.
    const bool disk_full = refusal.reason == Reason::kDiskFull;
    if (disk_full && (Clock::now() >= disk_deadline || fills_ + reservations_ == 0)) return refusal;
    const bool would_fit = others.staying_bytes + seat.bytes_ < budget_.bytes();
    const bool take_all = !disk_full && (others.staying == 0 || (overdue && would_fit));

    // A failed attempt counts as a departure, since its claims may have been in another's way.
    const uint64_t departures = departures_ + 1;
    bool alone = false;
    Outcome outcome = take_all || (!disk_full && !others.ahead.empty())
                          ? TakeOver(seat, take_all ? others.yielding : others.ahead, alone)
                          : Attempt(seat);
    if (!LacksRoom(outcome)) return outcome;
    refusal = outcome.error();
    // The query's own spill can't end before the query does.
    const bool others_reserve = reservations_ > spillers_.count(seat.tenant_.number);
    const bool hopeless = !others.own_in_use && (!others_reserve || overdue) &&
                          !(seat.tenant_.waits_for_spill && SpillWillEndLocked());
    if (take_all && others.staying == 0 && alone && hopeless) return refusal;

    if (overdue) due = After(patience_);
    changed_.wait_until(mutex_, seat.stop_, std::max(*due, After(kLookAgainMin)),
                        [&]() LACUNA_REQUIRES(mutex_) {
                          return departures_ > departures || queue_changes_ != surveyed;
                        });
  }
}

Tenancy::Outcome Tenancy::Attempt(Seat& seat) {
  ++fills_;
  mutex_.unlock();
  Result<std::unique_ptr<Admission>> opened = seat.open_();
  if (!opened.ok()) {
    FillEnded();
    mutex_.lock();
    return opened.error();
  }
  std::shared_ptr<Admission> fill(opened->release(), [this](Admission* ending) {
    std::default_delete<Admission>()(ending);
    FillEnded();
  });
  mutex_.lock();
  seat.Exchange(fill);
  seated_.insert(&seat);
  if (taking_over_) changed_.notify_all();
  return fill;
}

Tenancy::Outcome Tenancy::TakeOver(Seat& seat, const std::vector<Seat*>& from, bool& alone) {
  taking_over_ = true;
  std::vector<std::shared_ptr<Admission>> taken;
  for (Seat* other : from) {
    taken.push_back(other->Exchange(nullptr));
    seated_.erase(other);
  }
  takeovers_ += taken.size();
  const size_t staying = seated_.size();
  mutex_.unlock();
  taken.clear();
  mutex_.lock();
  alone = changed_.wait_for(mutex_, kSettleWaitMax, [&]() LACUNA_REQUIRES(mutex_) {
    return fills_ == seated_.size();
  }) && seated_.size() == staying;
  const uint64_t departures = departures_ + 1;
  Outcome outcome = Attempt(seat);
  alone = alone && departures_ == departures;
  taking_over_ = false;
  changed_.notify_all();
  return outcome;
}

Tenancy::Neighbours Tenancy::SurveyLocked(const Seat& seat, bool overdue) const {
  Neighbours neighbours;
  const Deadline idle_before = After(-patience_);
  for (Seat* other : seated_) {
    const uint64_t number = other->tenant_.number;
    const bool idle = other->used_at_.load() <= idle_before;
    const auto queued = queue_.lower_bound({number, nullptr});
    const bool waits =
        (queued != queue_.end() && queued->first == number) || held_back_.contains(number);
    if (number == seat.tenant_.number) {
      neighbours.own_in_use = neighbours.own_in_use || !idle;
      // Each scan of a series holds its first fill from the start, long before it is read.
      // If its spill is what takes the room, fetching those again would only put off its refusal.
      if (idle && seat.tenant_.passing && other->tenant_.passing && !spillers_.contains(number))
        neighbours.yielding.push_back(other);
    } else if (other->tenant_.purpose != Purpose::kQuery) {
      neighbours.ahead.push_back(other);
      neighbours.yielding.push_back(other);
    } else if (waits || (overdue && (idle || number > seat.tenant_.number))) {
      neighbours.yielding.push_back(other);
    } else {
      ++neighbours.staying;
      neighbours.staying_bytes += other->bytes_;
    }
  }
  return neighbours;
}

}  // namespace lacuna::mirror
