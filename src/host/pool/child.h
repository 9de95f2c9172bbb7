// The daemon's child processes: the template, and the workers that are forked from it.
#pragma once

#include <sys/types.h>

#include <memory>
#include <string>

#include "base/mutex.h"
#include "base/resident_memory.h"
#include "base/result.h"
#include "host/worker/link.h"

namespace lacuna::host {

// Thread-safe, as far as its link is. Its process id stays its own for as long as it exists.
class Child {
 public:
  Child(pid_t pid, std::unique_ptr<WorkerLink> link)
      : pid_(pid), link_(std::move(link)), gauge_(pid) {}
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  // Kills the process, and waits until its memory is free.
  ~Child();

  pid_t pid() const { return pid_; }
  WorkerLink& link() const { return *link_; }
  Residence residence() const { return gauge_.Read(); }

  // Returns at once. Calls on its link then fail.
  void Kill() const;
  // Stops all of its threads, or lets them go on.
  void Hold(bool held) const;
  // For one that has nothing to say.
  bool HasEnded() const;
  // Whether it has ended, and its memory is free.
  bool IsGone() const;
  // Kills it if need be. Returns the signal that ended it, or 0 if it exited.
  int AwaitEnd() const;

 private:
  const pid_t pid_;
  const std::unique_ptr<WorkerLink> link_;
  const MemoryGauge gauge_;
};

// Thread-safe. It starts a template when it has none, or has lost it.
class Spawner {
 public:
  explicit Spawner(const WorkerSettings& settings);

  // Fails with kMissing (no_worker).
  Result<std::unique_ptr<Child>> StartWorker();
  // What the template held when it was ready. Each worker starts by sharing all of that.
  Residence template_residence() const;

 private:
  Result<std::shared_ptr<Child>> Template();
  Result<std::unique_ptr<Child>> Fork();

  const std::string settings_;
  Mutex start_mutex_;
  std::shared_ptr<Child> template_ LACUNA_GUARDED_BY(start_mutex_);
  mutable Mutex mutex_;
  Residence residence_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::host
