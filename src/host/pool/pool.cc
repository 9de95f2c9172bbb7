#include "host/pool/pool.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <utility>

#include "base/deference.h"
#include "base/parallel.h"
#include "base/working_name.h"
#include "host/worker/grant.h"
#include "net/transport/link_queue.h"

namespace lacuna::host {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kAnswerWaitMax = seconds(10);
constexpr Duration kSpillLookInterval = milliseconds(50);
// The supervisor goes on looking for this long after a query, so the next need not wake it.
constexpr Duration kWatchLinger = milliseconds(250);
constexpr Duration kIdleLookInterval = seconds(5);
// One idle worker stays for good, unless it is worn.
constexpr Duration kIdleTimeMax = seconds(30);
// The engine's allocator keeps more with every thread that has worked. A worker that holds this
// much beyond its cache is worn, and is replaced once it has been idle, or is this old.
constexpr uint64_t kWornBytes = 64'000'000;
constexpr Duration kWornAgeMax = std::chrono::minutes(5);
// A worker that has been sent this many is replaced, since most of its cache is then of old
// versions.
constexpr uint64_t kRootsMax = 256;
// A worker's page tables, and the template's pages that it has written and so copied.
constexpr uint64_t kUnseenWorkerBytes = 4'000'000;

// A host that has had a small query is likely to have more.
constexpr Duration kSmallQueryTimeMax = milliseconds(500);
constexpr Duration kSmallQueriesExpectedFor = seconds(5);

void Hold(Worker& worker, bool held) {
  if (std::exchange(worker.held, held) != held) worker.process->Hold(held);
}

uint64_t BytesSpilledBy(const Worker& worker) {
  const Result<FileInfo> info = PosixFileSystem().Stat(worker.spill_file());
  return info.ok() ? info->allocated_bytes : 0;
}

}  // namespace

WorkerPool::WorkerPool(WorkerSettings settings, uint64_t memory_bytes_max,
                       SpillLimit spill_bytes_max, ThreadPool& helpers)
    : settings_(std::move(settings)),
      plan_(memory_bytes_max),
      spill_bytes_max_(std::move(spill_bytes_max)),
      cores_(CoreCount()),
      helpers_(helpers),
      spawner_(settings_),
      supervisor_([this](const std::stop_token& stop) { Supervise(stop); }) {}

bool WorkerPool::AwaitTurn(MutexLock& lock, Turn turn, const std::stop_token& stop) {
  if (turn != Turn::kShared) {
    // The supervisor wakes it at each look.
    const Clock::time_point came = Clock::now();
    turn_changed_.wait(lock, stop, [&]() LACUNA_REQUIRES(mutex_) {
      return MayRunAloneLocked(turn, Clock::now() - came);
    });
    ++alone_;
  }
  const uint64_t ticket = queue_.emplace_back(++last_ticket_);
  const bool admitted = turn_changed_.wait(lock, stop, [&]() LACUNA_REQUIRES(mutex_) {
    if (queue_.front() != ticket) return false;
    std::vector<Occupant> occupants = OccupantsLocked();
    occupants.resize(occupants.size() + starting_);
    return plan_.HasRoomForAnother(fixed_bytes_, occupants);
  });
  std::erase(queue_, ticket);
  if (!queue_.empty()) turn_changed_.notify_all();
  return admitted && !stop.stop_requested();
}

bool WorkerPool::MayRunAloneLocked(Turn turn, Duration waited) const {
  if (alone_ == 0 && (busy_.empty() || !IsCrowdLocked(nullptr))) return true;
  const std::vector<Occupant> occupants = OccupantsLocked();
  const bool all_have_begun =
      std::cmp_equal(std::ranges::count_if(occupants, &Occupant::alone), alone_);
  return all_have_begun && plan_.MayRunInCrowd(waited, turn == Turn::kPatient, occupants);
}

WorkerPool::WorkerPtr WorkerPool::TakeIdleLocked(uid_t user) {
  for (size_t i = idle_.size(); i-- > 0;) {
    if (idle_[i]->user.value_or(user) != user) continue;
    WorkerPtr worker = std::move(idle_[i]);
    idle_.erase(idle_.begin() + static_cast<ptrdiff_t>(i));
    if (!worker->process->HasEnded()) {
      worker->user = user;
      return worker;
    }
    RetireLocked(std::move(worker));
  }
  return nullptr;
}

Status WorkerPool::StartSpare() {
  LACUNA_ASSIGN(const Loan spare, Take(Turn::kShared, ::geteuid(), {}));
  spare->user.reset();
  spare->reusable = true;
  return {};
}

Result<WorkerPool::Loan> WorkerPool::Take(Turn turn, uid_t user, const std::stop_token& stop) {
  MutexLock lock(mutex_);
  Result<std::unique_ptr<Child>> process =
      Fail(Code::kCancelled, Reason::kCancelled, "it was cancelled");
  if (AwaitTurn(lock, turn, stop)) {
    if (WorkerPtr worker = turn == Turn::kShared ? TakeIdleLocked(user) : nullptr)
      return LendLocked(std::move(worker), turn);
    ++starting_;
    lock.unlock();
    process = spawner_.StartWorker();
    lock.lock();
    --starting_;
  }
  if (!process.ok()) {
    if (turn != Turn::kShared) --alone_;
    turn_changed_.notify_all();
    return process.error();
  }
  ++usage_.workers_started;
  auto worker = std::make_shared<Worker>();
  worker->process = *std::move(process);
  worker->folder = settings_.engine.spill_folder / WorkingName(worker->process->pid());
  worker->user = user;
  return LendLocked(std::move(worker), turn);
}

WorkerPool::Loan WorkerPool::LendLocked(WorkerPtr worker, Turn turn) {
  worker->alone = turn != Turn::kShared;
  worker->reusable = false;
  worker->answering = false;
  worker->stalled = false;
  worker->spill_refusal = {};
  worker->busy_since = Clock::now();
  busy_.push_back(worker);
  GiveWayLocked();
  MeasureLocked();
  // What earlier queries have left in it is in the way as another query's memory would be.
  worker->crowded = worker->jobs_done > 0 && plan_.IsCrowd(worker->memory_bytes);
  AllowLocked(OccupantsLocked(), busy_.size() - 1);
  GrantLocked();
  if (!std::exchange(watching_, true)) work_began_.notify_one();
  Worker* const lent = worker.get();
  return {lent, [this, kept = std::move(worker)](Worker*) mutable { GiveBack(std::move(kept)); }};
}

void WorkerPool::GiveBack(WorkerPtr worker) {
  // The engine keeps its spill file, and much memory, until it ends.
  const bool keep = worker->reusable && worker->roots_sent <= kRootsMax &&
                    worker->spill_room.empty() && !PosixFileSystem().Stat(worker->folder).ok();
  const MutexLock lock(mutex_);
  std::erase(busy_, worker);
  Hold(*worker, false);
  GiveWayLocked();
  if (worker->alone) --alone_;
  worker->idle_since = Clock::now();
  if (worker->jobs_done > 0 && worker->idle_since - worker->busy_since < kSmallQueryTimeMax) {
    net::LinkQueue::OfProcess().KeepShortUntil(After(kSmallQueriesExpectedFor));
  }
  if (worker->jobs_done > 0 && worker->idle_since - worker->busy_since < RightOfWay::kYouth)
    Deference::OfProcess().DeferUntil(After(kSmallQueriesExpectedFor));
  if (keep && !worker->condemned.stop_requested()) {
    // It may still be freeing its query's memory.
    worker->grant_bytes = UINT64_MAX;
    SetGrant(worker->process->pid(), worker->grant_bytes);
    idle_.push_back(std::move(worker));
  } else {
    RetireLocked(std::move(worker));
  }
  turn_changed_.notify_all();
}

void WorkerPool::GiveWayLocked() {
  const Deadline now = Clock::now();
  net::LinkQueue::OfProcess().MakeWayFor(busy_.empty() ? Deadline::min()
                                                       : busy_.back()->busy_since);
  const auto is_old = [&](const WorkerPtr& worker) {
    return now - worker->busy_since >= RightOfWay::kOldAge;
  };
  const auto old = static_cast<size_t>(std::ranges::count_if(busy_, is_old));
  const bool contended =
      old > 0 && old * settings_.engine.threads >= cores_ && !Deference::OfProcess().deferring();
  const bool still =
      right_of_way_.StandStill(contended ? busy_.back()->busy_since : Deadline(), now);
  for (const WorkerPtr& worker : busy_) Hold(*worker, still && is_old(worker));
  NameBulkWorkersLocked();
}

// A query that has the host to itself keeps its priority, even if a small one came before it.
void WorkerPool::NameBulkWorkersLocked() {
  const Deadline now = Clock::now();
  if (busy_.size() > 1) overlap_expected_until_ = now + kSmallQueriesExpectedFor;
  Deference& deference = Deference::OfProcess();
  std::vector<pid_t> bulk;
  if (now < overlap_expected_until_ || deference.has_bulk_sections()) {
    for (const WorkerPtr& worker : busy_) {
      if (!worker->killed && now - worker->busy_since >= RightOfWay::kYouth)
        bulk.push_back(worker->process->pid());
    }
  }
  deference.SetBulkProcesses(std::move(bulk));
}

void WorkerPool::KillLocked(const WorkerPtr& worker) {
  worker->process->Kill();
  if (std::exchange(worker->killed, true)) return;
  NameBulkWorkersLocked();  // Others wait for its memory.
  worker->memory_bytes = 0;
  ending_.push_back({worker, std::exchange(worker->recent, {}).bytes(), After(RecentPeak::kSpan)});
}

void WorkerPool::RetireLocked(WorkerPtr worker) {
  KillLocked(worker);
  // Freeing gigabytes takes a while.
  helpers_.Run([ending = std::move(worker)] {
    ending->process->AwaitEnd();
    std::error_code ignored;  // The host's next start empties the folder too.
    std::filesystem::remove_all(ending->folder, ignored);
    ending->spill_room.clear();
  });
}

bool WorkerPool::SpareForAnswer(Worker& worker, const std::stop_token& stop) {
  MutexLock lock(mutex_);
  turn_changed_.wait_for(lock, stop, kAnswerWaitMax, [&]() LACUNA_REQUIRES(mutex_) {
    const auto place = std::ranges::find(busy_, &worker, &WorkerPtr::get);
    return plan_.HasRoomToAnswer(fixed_bytes_, OccupantsLocked(), place - busy_.begin());
  });
  if (worker.condemned.stop_requested() || stop.stop_requested()) return false;
  worker.answering = true;
  return true;
}

bool WorkerPool::HasQueue() const {
  const MutexLock lock(mutex_);
  return !queue_.empty();
}

size_t WorkerPool::busy() const {
  const MutexLock lock(mutex_);
  return busy_.size() + starting_;
}

uint64_t WorkerPool::MemoryOf(int pid) const {
  const MutexLock lock(mutex_);
  const auto found =
      std::ranges::find(busy_, pid, [](auto& worker) { return worker->process->pid(); });
  return found != busy_.end() ? (*found)->memory_bytes.load() : 0;
}

PoolUsage WorkerPool::usage() {
  const MutexLock lock(mutex_);
  if (!watching_) MeasureLocked();
  return usage_;
}

void WorkerPool::Supervise(const std::stop_token& stop) {
  MutexLock lock(mutex_);
  Deadline next_spill_look;
  for (Deadline watch_end; !stop.stop_requested();) {
    GiveWayLocked();
    MeasureLocked();
    EnforceMemoryLocked();
    if (Clock::now() >= next_spill_look) {
      EnforceSpillLocked();
      next_spill_look = After(kSpillLookInterval);
    }
    turn_changed_.notify_all();
    if (!busy_.empty()) watch_end = After(kWatchLinger);
    if (!idle_.empty()) watch_end = std::max(watch_end, idle_.back()->idle_since + kWatchLinger);
    watching_ = Clock::now() < watch_end;
    if (watching_) {
      const size_t threads = std::max<size_t>(busy_.size(), 1) * settings_.engine.threads;
      const Duration interval =
          plan_.LookInterval(usage_.total_bytes, std::min(threads, CoreCount()));
      work_began_.wait_for(lock, stop, interval, [] { return false; });
    } else {
      spill_bytes_ = 0;
      work_began_.wait_for(lock, stop, kIdleLookInterval,
                           [this]() LACUNA_REQUIRES(mutex_) { return watching_; });
    }
  }
}

// The processes share the pages of the program's files, and workers share the template's others.
void WorkerPool::MeasureLocked() {
  const Residence shared = spawner_.template_residence();
  uint64_t file_bytes = shared.file_bytes;
  usage_.worker_bytes = 0;
  const Deadline now = Clock::now();
  const auto measure = [&](const WorkerPtr& worker) LACUNA_REQUIRES(mutex_) {
    const Residence held = worker->process->residence();
    file_bytes = std::max(file_bytes, held.file_bytes);
    const uint64_t own = held.private_bytes - std::min(held.private_bytes, shared.private_bytes);
    // A process that is ending shows no memory, long before it has freed it.
    if (held.private_bytes > 0 || worker->memory_bytes == 0) {
      worker->memory_bytes = worker->condemned.stop_requested() ? 0 : own + kUnseenWorkerBytes;
    }
    // Its query may wait for a hung disk long after that.
    if (held.private_bytes == 0 && worker->process->IsGone()) worker->memory_bytes = 0;
    worker->recent.Note(worker->memory_bytes, now);
    usage_.worker_bytes += worker->memory_bytes;
  };
  std::ranges::for_each(busy_, measure);
  std::ranges::for_each(idle_, measure);
  const Residence daemon = OwnResidence();
  fixed_bytes_ =
      daemon.private_bytes + shared.private_bytes + std::max(file_bytes, daemon.file_bytes);
  if (busy_.empty()) resting_bytes_ = fixed_bytes_;
  usage_.total_bytes = fixed_bytes_ + usage_.worker_bytes;
  usage_.peak_bytes = std::max(usage_.peak_bytes, usage_.total_bytes);
  usage_.workers = busy_.size() + idle_.size();
}

std::vector<Occupant> WorkerPool::OccupantsLocked() const {
  std::vector<Occupant> occupants;
  occupants.reserve(busy_.size());
  const Clock::time_point now = Clock::now();
  for (const WorkerPtr& worker : busy_) {
    occupants.push_back({worker->memory_bytes, worker->answering, worker->stalled, worker->alone,
                         worker->memory_bytes > worker->grant_bytes, worker->recent.bytes(),
                         now - worker->busy_since});
  }
  return occupants;
}

// What other queries fetch and send is in the daemon's memory, so even small workers may be a
// crowd.
bool WorkerPool::IsCrowdLocked(const Worker* beside) const {
  uint64_t bytes = fixed_bytes_ - std::min(fixed_bytes_, resting_bytes_);
  for (const WorkerPtr& worker : busy_) {
    if (worker.get() != beside) bytes += worker->memory_bytes;
  }
  return plan_.IsCrowd(bytes);
}

void WorkerPool::AllowLocked(std::span<const Occupant> occupants, size_t index) {
  Worker& worker = *busy_[index];
  if (occupants.size() > 1 && (!worker.alone || IsCrowdLocked(&worker))) worker.crowded = true;
  const uint64_t allowance = plan_.Allowance(fixed_bytes_, occupants, index) - kUnseenWorkerBytes +
                             spawner_.template_residence().private_bytes;
  if (std::exchange(worker.allowance_bytes, allowance) != allowance) {
    SetAllowance(worker.process->pid(), allowance);
  }
}

void WorkerPool::GrantLocked() {
  uint64_t passing_bytes = 0;
  for (const WorkerPtr& worker : idle_) passing_bytes += worker->recent.bytes();
  std::erase_if(ending_, [&](const Ending& ending) {
    const WorkerPtr worker = ending.worker.lock();
    if (Clock::now() >= ending.counts_until && (!worker || worker->process->IsGone())) return true;
    passing_bytes += ending.bytes;
    return false;
  });
  const std::vector<uint64_t> grants = plan_.Grants(fixed_bytes_, passing_bytes, OccupantsLocked());
  const uint64_t shared_bytes = spawner_.template_residence().private_bytes;
  for (size_t i = 0; i < busy_.size(); ++i) {
    if (std::exchange(busy_[i]->grant_bytes, grants[i]) == grants[i]) continue;
    SetGrant(busy_[i]->process->pid(),
             std::max(grants[i], kUnseenWorkerBytes) - kUnseenWorkerBytes + shared_bytes);
  }
}

void WorkerPool::EnforceMemoryLocked() {
  uint64_t total_bytes = usage_.total_bytes;
  while (!idle_.empty()) {
    const Worker& oldest = *idle_.front();
    const bool worn =
        oldest.memory_bytes > std::min(oldest.cached_bytes, settings_.cache_bytes) + kWornBytes;
    const bool rested = Clock::now() > oldest.idle_since + kIdleTimeMax;
    const bool unwanted =
        worn ? rested || Clock::now() > oldest.born + kWornAgeMax : rested && idle_.size() > 1;
    if (!unwanted && !plan_.IsNearLimit(total_bytes)) break;
    total_bytes -= oldest.memory_bytes;
    RetireLocked(std::move(idle_.front()));
    idle_.pop_front();
  }
  tight_ = busy_.size() > 1 && plan_.IsNearLimit(total_bytes);

  const std::vector<Occupant> occupants = OccupantsLocked();
  for (size_t i = 0; i < busy_.size(); ++i) AllowLocked(occupants, i);
  if (const auto victim = plan_.Victim(fixed_bytes_, occupants)) CondemnLocked(busy_[*victim]);
  GrantLocked();
}

// Each engine keeps to the limit by itself, but several together could pass it.
void WorkerPool::EnforceSpillLocked() {
  uint64_t total_bytes = 0;
  size_t spilling = 0;
  for (const WorkerPtr& worker : busy_) {
    const bool counts = !worker->condemned.stop_requested();
    worker->spill_bytes = counts ? BytesSpilledBy(*worker) : 0;
    total_bytes += worker->spill_bytes;
    spilling += worker->spill_bytes > 0 ? 1 : 0;
  }
  spill_bytes_ = total_bytes;
  if (spilling < 2 || total_bytes <= spill_bytes_max()) return;
  const WorkerPtr& victim = *std::ranges::max_element(busy_, {}, [](const WorkerPtr& worker) {
    return std::pair(worker->spill_bytes > 0 && !worker->answering, worker->spill_bytes);
  });
  victim->crowded = true;
  CondemnLocked(victim);
}

void WorkerPool::CondemnLocked(const WorkerPtr& worker) {
  ++usage_.workers_condemned;
  worker->condemned.request_stop();
  KillLocked(worker);
}

}  // namespace lacuna::host
