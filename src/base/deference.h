// Runs bulk work at idle priority while small queries are likely, so that they never wait for a
// core.
//
// Bulk work is a process that the caller names, or a BulkSection of one of this process's threads.
// Idle priority yields to every other program too. So a watcher looks every 50 ms whether bulk work
// has waited for cores that it did not get, and if so gives it back its priority for a while.
//
// Linux lets a thread leave idle priority only with CAP_SYS_NICE, or a limit such as systemd's
// LimitNICE=+0. Without that, nothing here has any effect.
// journal/idle-priority.md has the measurements.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstddef>
#include <map>
#include <set>
#include <vector>

#include "base/clock.h"
#include "base/mutex.h"

namespace lacuna {

// Decides when bulk work may defer. Not thread-safe.
class Starvation {
 public:
  // What bulk work did between two looks.
  struct Look {
    Duration span{};
    Duration ran{};     // on all cores together
    Duration waited{};  // for a core, by all of its threads together
  };

  explicit Starvation(size_t cores) : cores_(cores) {}

  void Note(const Look& look, Deadline now);
  bool MayDefer(Deadline now) const { return now >= resumes_at_; }

 private:
  const size_t cores_;
  Deadline resumes_at_;
  Duration pause_{};
  bool starved_ = false;  // at the last look
};

// Thread-safe.
class Deference {
 public:
  static Deference& OfProcess();

  // Small queries are likely until `end`.
  void DeferUntil(Deadline end);
  // Replaces the list of processes that do only bulk work. One that leaves the list has its usual
  // priority again when this returns. The caller must not reap a process while it is listed.
  void SetBulkProcesses(std::vector<pid_t> processes);
  // Whether bulk work has idle priority now.
  bool deferring() const { return deferring_; }
  // Whether a BulkSection has lately begun.
  bool has_bulk_sections() const;

 private:
  friend class BulkSection;
  struct Times {
    Duration ran{};
    Duration waited{};
  };

  Deference();
  // Returns whether the calling thread is to have idle priority.
  bool Enter();
  void Leave();
  void Watch();
  Starvation::Look LookLocked() LACUNA_REQUIRES(mutex_);
  void ApplyLocked() LACUNA_REQUIRES(mutex_);

  const size_t cores_;
  std::atomic<size_t> sections_ = 0;
  std::atomic<Deadline> section_began_ = Deadline::min();
  std::atomic<bool> deferring_ = false;  // Only while the watcher runs.

  Mutex mutex_;  // No thread takes it at idle priority.
  Deadline end_ LACUNA_GUARDED_BY(mutex_);
  bool watched_ LACUNA_GUARDED_BY(mutex_) = false;
  Starvation starvation_ LACUNA_GUARDED_BY(mutex_);
  std::vector<pid_t> bulk_processes_ LACUNA_GUARDED_BY(mutex_);
  std::vector<pid_t> idle_processes_ LACUNA_GUARDED_BY(mutex_);
  std::set<pid_t> idle_threads_ LACUNA_GUARDED_BY(mutex_);  // in sections now
  // All threads that have had idle priority since the last look, with their times before that.
  std::map<pid_t, Times> watched_threads_ LACUNA_GUARDED_BY(mutex_);
  std::map<pid_t, Duration> process_times_ LACUNA_GUARDED_BY(mutex_);
  Deadline looked_at_ LACUNA_GUARDED_BY(mutex_);
};

// While it exists, the calling thread may have idle priority. So the work in it must take no lock
// that a small query needs, and start no thread. Hashing and encrypting a buffer are such work.
class BulkSection {
 public:
  explicit BulkSection(bool is_bulk = true);
  BulkSection(const BulkSection&) = delete;
  BulkSection& operator=(const BulkSection&) = delete;
  ~BulkSection();

 private:
  const bool is_bulk_;
  bool is_idle_ = false;
};

}  // namespace lacuna
