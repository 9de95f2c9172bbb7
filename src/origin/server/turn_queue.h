// Shares a fixed number of turns fairly between clients, with a bounded queue.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <string>

#include "base/clock.h"
#include "base/mutex.h"

namespace lacuna::origin {

// Reads that are marked as spare have these turns of their own, so no other read waits behind them.
constexpr size_t SpareTurns(size_t read_turns) { return (read_turns + 7) / 8; }

// Thread-safe. A free turn goes to the waiting client that has fewest, and among those to the one
// that has waited longest. No client gets another while it has twice as many as are free, so one
// that stalls with all that it can get still leaves a third. A full queue turns away the latest
// request of the client with most in it.
class TurnQueue {
 public:
  // One request's place in the queue, or its turn. Destroying it gives up either.
  class Ticket {
   public:
    enum class State : uint8_t { kWaiting, kAdmitted, kRefused };

    // `on_decided` is called, under a lock and on any thread, when kWaiting ends.
    Ticket(TurnQueue& admission, std::string client, std::function<void()> on_decided);
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket();

    State state() const;
    // If this waits and its client has nothing running, takes over the oldest turn, provided that
    // it began by `since`. The request that had it runs on, in overtime. As many may as can queue.
    void TakeOverTurn(Deadline since);

   private:
    friend class TurnQueue;

    TurnQueue& admission_;
    const std::string client_;
    std::function<void()> on_decided_;
    State state_ = State::kWaiting;
    Deadline admitted_at_;
  };

  struct Load {
    size_t admitted = 0;
    size_t waiting = 0;
    size_t in_overtime = 0;
  };

  TurnQueue(size_t turns, size_t queue_max) : turns_(turns), queue_max_(queue_max) {}

  size_t turns() const { return turns_; }
  size_t overtime_max() const { return queue_max_; }
  Load load() const;
  // Whether the client has a request running, in overtime or not.
  bool IsServing(const std::string& client) const;

 private:
  struct Client {
    size_t admitted = 0;  // With those in overtime.
    std::deque<Ticket*> waiting;
    uint64_t waiting_since = 0;  // Its arrival or its last turn, by clock_.
  };

  bool MayTakeLocked(const Client& client) const LACUNA_REQUIRES(mutex_);
  void DecideLocked(Client& client, Ticket& ticket, Ticket::State state) LACUNA_REQUIRES(mutex_);
  void AdmitWaitersLocked() LACUNA_REQUIRES(mutex_);
  void ShedLocked(Client& newcomer) LACUNA_REQUIRES(mutex_);

  const size_t turns_;
  const size_t queue_max_;

  mutable Mutex mutex_;
  // Only those with a turn or a place.
  std::map<std::string, Client> clients_ LACUNA_GUARDED_BY(mutex_);
  std::deque<const Ticket*> holders_ LACUNA_GUARDED_BY(mutex_);  // Of the turns, oldest first.
  Load load_ LACUNA_GUARDED_BY(mutex_);
  uint64_t clock_ LACUNA_GUARDED_BY(mutex_) = 0;
};

}  // namespace lacuna::origin
