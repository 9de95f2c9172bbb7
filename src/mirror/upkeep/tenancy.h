// Who has the budget's room, and who gets it next.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <memory>
#include <set>
#include <stop_token>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/result.h"
#include "mirror/admission.h"
#include "mirror/types.h"
#include "mirror/upkeep/budget.h"

namespace lacuna::mirror {

// A query whose fill does not fit now waits, and the oldest that waits is served first. It *takes
// over* the room of other fills when waiting could go on for ever:
//   - at once from fetching ahead, and from queries that are all waiting too, which is a cycle;
//   - after `patience`, from younger queries, and from fills that nobody has used for that long.
//     A query's own fills count among those only if it runs as a series, and does not spill.
// A fill that has lost its room only loses its claims. It gets room again when it is next read, and
// fetches what has been evicted meanwhile. The oldest query that is running always keeps its room,
// so each one ends in turn. Thread-safe.
class Tenancy {
 public:
  // Claims and reserves for one fill, or fails with kNoSpace. The result gives both up as it ends.
  using Opener = std::function<Result<std::unique_ptr<Admission>>()>;

  // One fill's place. `bytes` is all that it needs, held or not. Thread-safe.
  class Seat {
   public:
    Seat(Tenancy& tenancy, Tenant tenant, uint64_t bytes, Opener open, std::stop_token stop);
    Seat(const Seat&) = delete;
    Seat& operator=(const Seat&) = delete;
    ~Seat();

    // The fill, after waiting for room if it has none. Keep the result only for one operation.
    Result<std::shared_ptr<Admission>> Take();
    // Never waits. Null if it has no room.
    std::shared_ptr<Admission> Peek();
    // As if its room had been taken over.
    void GiveUp();

   private:
    friend class Tenancy;

    std::shared_ptr<Admission> Exchange(std::shared_ptr<Admission> fill);

    Tenancy& tenancy_;
    const Tenant tenant_;
    const uint64_t bytes_;
    const Opener open_;
    const std::stop_token stop_;
    std::atomic<Deadline> used_at_;
    Mutex take_mutex_;
    Mutex fill_mutex_;
    std::shared_ptr<Admission> fill_ LACUNA_GUARDED_BY(fill_mutex_);
  };

  Tenancy(const Budget& budget, Duration patience) : budget_(budget), patience_(patience) {}

  // Counts room that is reserved for no fill, and that can't be taken over, until the result ends.
  std::shared_ptr<void> CountReservation(uint64_t tenant);
  // Until the result ends, the query counts as one that waits, though not for room.
  std::shared_ptr<void> CountAsWaiting(uint64_t tenant);
  uint64_t waiting() const;
  uint64_t takeovers() const { return takeovers_; }

 private:
  using Outcome = Result<std::shared_ptr<Admission>>;
  using Ticket = std::pair<uint64_t, const Seat*>;  // by tenant number

  // The other seats that have room, as the first in the queue sees them.
  struct Neighbours {
    std::vector<Seat*> ahead;
    std::vector<Seat*> yielding;  // with `ahead`
    size_t staying = 0;
    uint64_t staying_bytes = 0;
    bool own_in_use = false;  // another fill of the same query, which may end by itself
  };

  Outcome Admit(Seat& seat);
  // These three let go of the mutex while they wait or open a fill.
  Outcome AwaitRoom(Seat& seat, Error refusal) LACUNA_REQUIRES(mutex_);
  Outcome Attempt(Seat& seat) LACUNA_REQUIRES(mutex_);
  // Sets `alone` if no claim but those of the seats that stay can have been in its way.
  Outcome TakeOver(Seat& seat, const std::vector<Seat*>& from, bool& alone) LACUNA_REQUIRES(mutex_);
  Neighbours SurveyLocked(const Seat& seat, bool overdue) const LACUNA_REQUIRES(mutex_);
  // Whether a query that is not waiting has a reservation, which will therefore end.
  bool SpillWillEndLocked() const LACUNA_REQUIRES(mutex_);
  void FillEnded();

  const Budget& budget_;
  const Duration patience_;
  std::atomic<uint64_t> takeovers_ = 0;

  mutable Mutex mutex_;
  std::condition_variable_any changed_;
  std::set<Seat*> seated_ LACUNA_GUARDED_BY(mutex_);
  std::set<Ticket> queue_ LACUNA_GUARDED_BY(mutex_);
  std::multiset<uint64_t> held_back_ LACUNA_GUARDED_BY(mutex_);  // tenants
  uint64_t queue_changes_ LACUNA_GUARDED_BY(mutex_) = 0;
  // That have claims: those seated, and any that are opening or ending.
  uint64_t fills_ LACUNA_GUARDED_BY(mutex_) = 0;
  uint64_t reservations_ LACUNA_GUARDED_BY(mutex_) = 0;
  std::multiset<uint64_t> spillers_ LACUNA_GUARDED_BY(mutex_);  // the tenant of each, if it has one
  uint64_t departures_ LACUNA_GUARDED_BY(mutex_) = 0;
  bool taking_over_ LACUNA_GUARDED_BY(mutex_) = false;  // nobody else may open a fill
};

}  // namespace lacuna::mirror
