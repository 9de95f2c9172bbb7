// An answer on its way from a worker to a client that reads at its own pace.
//
// A little waits in memory, and then the worker waits. But a worker is too large to keep for a
// client that has stopped reading, so the rest of that answer is *spooled* to a file: some of it in
// any case, and as much as there is room for once another query needs what this one holds.
// All outboxes together have a share of the host's memory, past which none keeps what it can spool.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>

#include "base/file.h"
#include "base/mutex.h"
#include "base/result.h"
#include "host/parts.h"
#include "host/query_observer.h"
#include "host/run/activity.h"

namespace lacuna::host {

// For one thread. It holds all back until it is opened, so every wait for room comes before the
// answer begins. Then another thread gives the observer whole pieces, in order. After a failure
// every call fails: with kCancelled, or with kMissing (reader_stalled, host_busy, out_of_memory).
class Outbox {
 public:
  // Who waits, and until when. `on_stall` hears whether the client has stopped reading.
  struct Waiter {
    Activity& activity;
    std::stop_token stop;
    std::function<void(bool stalled)> on_stall;
  };

  Outbox(const Parts& parts, QueryObserver& observer) : parts_(parts), observer_(observer) {}
  Outbox(const Outbox&) = delete;
  Outbox& operator=(const Outbox&) = delete;
  // Drops the pieces that have not begun to leave, and waits for one that has.
  ~Outbox();

  QueryObserver& observer() const { return observer_; }

  // Call it before the first Add. `check` is asked at most once, if a spool finds no room free.
  void EvictOnlyIf(std::function<Status()> check) { check_may_evict_ = std::move(check); }
  // `piece_bytes` is the size of the piece that this block starts, or 0 if it continues one.
  Status Add(std::string block, uint64_t piece_bytes, const Waiter& waiter);
  // Whether it holds so much, in whole pieces, that the observer would send some at once.
  bool WantsOpening() const { return piece_bytes_left_ == 0 && held_bytes_ > kUnsentBytesMax; }
  // Call it once, between pieces.
  Status Open(Activity& activity);
  // Waits until the observer has had every whole piece.
  Status Drain(const Waiter& waiter);
  // Whether it is open, and the client soon has nearly all that was added, in whole pieces.
  bool AwaitClient();

 private:
  struct Block {
    uint64_t piece_bytes = 0;
    uint64_t size = 0;
    std::string bytes;  // empty once it is spooled
    uint64_t offset = 0;
    uint64_t hash = 0;
  };

  Status Await(MutexLock& lock, const Waiter& waiter, const std::function<bool()>& done)
      LACUNA_REQUIRES(mutex_);
  bool AwaitShare(MutexLock& lock, const Waiter& waiter) LACUNA_REQUIRES(mutex_);
  Status AwaitSpoolRoom(MutexLock& lock, const Waiter& waiter, uint64_t piece_bytes)
      LACUNA_REQUIRES(mutex_);
  void HandOverLocked() LACUNA_REQUIRES(mutex_);
  Duration SilentFor();
  void RecountLocked() LACUNA_REQUIRES(mutex_);
  // How many times over all outboxes have their share of the memory.
  uint64_t SharesTaken() const;
  Status RelieveLocked(Duration stalled_for) LACUNA_REQUIRES(mutex_);
  // A spool that no other query is waiting for evicts nothing.
  enum class Need : uint8_t { kAhead, kNow };
  bool SpoolLocked(uint64_t own_bytes_max, Need need = Need::kNow) LACUNA_REQUIRES(mutex_);
  bool TakeSpoolRoom(uint64_t bytes, Need need);
  bool OpenSpoolLocked() LACUNA_REQUIRES(mutex_);
  void DropUnbegunLocked() LACUNA_REQUIRES(mutex_);
  void Send();
  Status Free(const Block& block);
  Status Deliver(Block& block);

  const Parts& parts_;
  QueryObserver& observer_;
  std::function<Status()> check_may_evict_;
  std::optional<bool> may_evict_;
  bool open_ = false;
  uint64_t held_bytes_ = 0;  // added while it is not open
  uint64_t bytes_added_ = 0;
  uint64_t piece_bytes_left_ = 0;
  uint64_t room_for_piece_ = 0;  // In the spool, reserved and not yet used.
  uint64_t unread_bytes_ = 0;    // As last seen, and since when.
  Clock::time_point unread_since_;

  Mutex mutex_;
  std::condition_variable_any changed_;
  Status status_ LACUNA_GUARDED_BY(mutex_);
  std::deque<Block> blocks_ LACUNA_GUARDED_BY(mutex_);
  size_t ready_ LACUNA_GUARDED_BY(mutex_) = 0;  // The first blocks, whose pieces are whole.
  uint64_t memory_bytes_ LACUNA_GUARDED_BY(mutex_) = 0;
  uint64_t leaving_bytes_ LACUNA_GUARDED_BY(mutex_) = 0;  // of the block that is being written
  uint64_t counted_bytes_ LACUNA_GUARDED_BY(mutex_) = 0;  // in the board's sum
  std::optional<Clock::time_point> writing_since_ LACUNA_GUARDED_BY(mutex_);
  // The other thread has started, and has not ended.
  bool sending_ LACUNA_GUARDED_BY(mutex_) = false;
  bool closed_ LACUNA_GUARDED_BY(mutex_) = false;

  std::unique_ptr<File> spool_;
  uint64_t spool_end_ = 0;
  uint64_t spooled_bytes_ = 0;  // and not yet sent
};

}  // namespace lacuna::host
