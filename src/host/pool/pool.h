// The daemon's workers: who gets one, and who is ended when memory runs out.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/result.h"
#include "base/thread_pool.h"
#include "format/root.h"
#include "host/pool/child.h"
#include "host/pool/memory_plan.h"
#include "host/pool/recent_peak.h"
#include "host/pool/right_of_way.h"

namespace lacuna::host {

// Only the holder of its loan touches it, unless a member says otherwise.
struct Worker {
  std::unique_ptr<Child> process;
  Path folder;  // The daemon makes it when the worker first spills.
  const Clock::time_point born = Clock::now();
  std::optional<uid_t> user;  // whose queries it has run. It runs nobody else's.
  uint64_t jobs_done = 0;
  uint64_t roots_sent = 0;
  uint64_t cached_bytes = 0;  // of all the pages and footers that it was sent, once parsed
  bool reusable = false;      // It is between jobs.
  // As in the worker's ParsedMetadata.
  std::map<std::string, std::shared_ptr<const format::Root>> roots;
  // Reservations in the disk budget, which end once the worker's folder is emptied.
  std::vector<std::shared_ptr<void>> spill_room;
  uint64_t spill_room_bytes = 0;
  Status spill_refusal;  // Why it got no more.

  // The holder tells the pool.
  std::atomic<bool> answering = false;
  std::atomic<bool> stalled = false;

  // The pool tells the holder.
  std::stop_source condemned;  // It took too much memory or spill space, and has been killed.
  std::atomic<bool> crowded = false;  // It might have fitted without the queries beside it.
  std::atomic<uint64_t> memory_bytes = 0;

  // The pool's own, under its mutex.
  bool alone = false;
  bool held = false;  // It stands still for a newer query.
  uint64_t allowance_bytes = 0;
  uint64_t grant_bytes = UINT64_MAX;
  RecentPeak recent;
  bool killed = false;
  uint64_t spill_bytes = 0;
  Clock::time_point busy_since;
  Clock::time_point idle_since;

  Path spill_file() const { return folder / "rows/blocks.tmp"; }
};

struct PoolUsage {
  uint64_t workers = 0;
  uint64_t worker_bytes = 0;
  uint64_t total_bytes = 0;  // with the daemon's own
  uint64_t peak_bytes = 0;   // of that, at any look
  uint64_t workers_started = 0;
  uint64_t workers_condemned = 0;
};

// Thread-safe. Loans must end before it does.
class WorkerPool {
 public:
  // Gives the worker back when it ends. One that is not reusable is then killed.
  using Loan = std::shared_ptr<Worker>;
  enum class Turn : uint8_t {
    kShared,
    kAlone,    // For a query that was crowded out. It waits a while for other large ones to end.
    kPatient,  // Likewise, but for those that began before it, it waits as long as they run.
  };

  using SpillLimit = std::function<uint64_t()>;
  // `memory_bytes_max` is for the daemon and all its children. `helpers` must outlive the pool.
  WorkerPool(WorkerSettings settings, uint64_t memory_bytes_max, SpillLimit spill_bytes_max,
             ThreadPool& helpers);

  // Waits for its turn, until there is memory for one more. Fails with kCancelled, or as Spawner.
  Result<Loan> Take(Turn turn, uid_t user, const std::stop_token& stop);
  // Starts a worker that any user may get.
  Status StartSpare();

  // How many loans there are.
  size_t busy() const;
  // Whether a query is waiting for its turn.
  bool HasQueue() const;
  // Marks it as answering, so that others are killed first. False if it has been killed already.
  // It first waits a while, if other answers leave it too little room to grow.
  bool SpareForAnswer(Worker& worker, const std::stop_token& stop);
  // Whether several queries together are near the limit.
  bool tight() const { return tight_; }
  PoolUsage usage();
  uint64_t spill_bytes() const { return spill_bytes_; }
  uint64_t spill_bytes_max() const { return spill_bytes_max_(); }
  // 0 unless that process is running a query.
  uint64_t MemoryOf(int pid) const;
  const WorkerSettings& settings() const { return settings_; }
  uint64_t memory_bytes_max() const { return plan_.limit_bytes(); }

 private:
  using WorkerPtr = std::shared_ptr<Worker>;
  // A killed worker's memory counts until it is gone, and for as long as a recent peak does.
  struct Ending {
    std::weak_ptr<Worker> worker;
    uint64_t bytes = 0;
    Deadline counts_until;
  };

  bool AwaitTurn(MutexLock& lock, Turn turn, const std::stop_token& stop) LACUNA_REQUIRES(mutex_);
  bool MayRunAloneLocked(Turn turn, Duration waited) const LACUNA_REQUIRES(mutex_);
  WorkerPtr TakeIdleLocked(uid_t user) LACUNA_REQUIRES(mutex_);
  Loan LendLocked(WorkerPtr worker, Turn turn) LACUNA_REQUIRES(mutex_);
  void GiveBack(WorkerPtr worker);
  void GiveWayLocked() LACUNA_REQUIRES(mutex_);
  void NameBulkWorkersLocked() LACUNA_REQUIRES(mutex_);
  void KillLocked(const WorkerPtr& worker) LACUNA_REQUIRES(mutex_);
  void RetireLocked(WorkerPtr worker) LACUNA_REQUIRES(mutex_);
  void Supervise(const std::stop_token& stop);
  void MeasureLocked() LACUNA_REQUIRES(mutex_);
  std::vector<Occupant> OccupantsLocked() const LACUNA_REQUIRES(mutex_);
  bool IsCrowdLocked(const Worker* beside) const LACUNA_REQUIRES(mutex_);
  void AllowLocked(std::span<const Occupant> occupants, size_t index) LACUNA_REQUIRES(mutex_);
  void GrantLocked() LACUNA_REQUIRES(mutex_);
  void EnforceMemoryLocked() LACUNA_REQUIRES(mutex_);
  void EnforceSpillLocked() LACUNA_REQUIRES(mutex_);
  void CondemnLocked(const WorkerPtr& worker) LACUNA_REQUIRES(mutex_);

  const WorkerSettings settings_;
  const MemoryPlan plan_;
  const SpillLimit spill_bytes_max_;
  const size_t cores_;
  ThreadPool& helpers_;
  Spawner spawner_;
  std::atomic<bool> tight_ = false;
  std::atomic<uint64_t> spill_bytes_ = 0;

  mutable Mutex mutex_;
  std::condition_variable_any turn_changed_;
  std::condition_variable_any work_began_;
  std::deque<uint64_t> queue_ LACUNA_GUARDED_BY(mutex_);  // of tickets
  uint64_t last_ticket_ LACUNA_GUARDED_BY(mutex_) = 0;
  size_t starting_ LACUNA_GUARDED_BY(mutex_) = 0;  // turns whose workers are being forked
  size_t alone_ LACUNA_GUARDED_BY(mutex_) = 0;     // turns that are not shared
  std::vector<WorkerPtr> busy_ LACUNA_GUARDED_BY(mutex_);
  std::deque<WorkerPtr> idle_ LACUNA_GUARDED_BY(mutex_);  // the last to be used is last
  std::vector<Ending> ending_ LACUNA_GUARDED_BY(mutex_);
  // Of the daemon, the template and the program's code.
  uint64_t fixed_bytes_ LACUNA_GUARDED_BY(mutex_) = 0;
  uint64_t resting_bytes_ LACUNA_GUARDED_BY(mutex_) = 0;  // That, when last no query ran.
  bool watching_ LACUNA_GUARDED_BY(mutex_) = false;
  RightOfWay right_of_way_ LACUNA_GUARDED_BY(mutex_);
  Deadline overlap_expected_until_ LACUNA_GUARDED_BY(mutex_);
  PoolUsage usage_ LACUNA_GUARDED_BY(mutex_);
  std::jthread supervisor_;
};

}  // namespace lacuna::host
