// How fast repair may move bytes at one origin without slowing its other work.
// journal/repair-pipeline.md gives the reasons.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/clock.h"
#include "base/mutex.h"

namespace lacuna::origin {

// Nobody tells an origin how fast its link and its disks are. So this measures what the origin
// sustains in all, and lets repair have what the other traffic leaves of that, less a margin into
// which that traffic can grow. While there is no other traffic, repair has no limit. However much
// there is, repair has a sixteenth after a few seconds. Thread-safe. It reads no clock, so a test
// can play a link.
class Leeway {
 public:
  enum class Way : uint8_t { kOut, kIn };
  struct Ticket {
    Way way = Way::kOut;
    uint64_t bytes_before = 0;
  };

  // For what the origin sends to hosts, publishers and commits.
  void NoteOthers(uint64_t bytes, Deadline now);
  // Joins the queue of repair's transfers, which go in the order in which they came.
  Ticket Reserve(Way way, uint64_t bytes, Deadline now);
  // Zero if the ticket's bytes may go. Otherwise, how long to wait before asking again.
  Duration TimeToWait(const Ticket& ticket, Deadline now);

 private:
  // What happened in one stretch of time. All stretches have the same length.
  struct Stretch {
    uint64_t bytes = 0;  // Of repair and of the others.
    bool has_repair = false;
    bool is_shared = false;  // Repair had a limit.
    bool held_back = false;  // And had to wait.
  };
  struct Lane {
    Stretch last;
    Stretch current;
    double capacity_bytes_per_s = 0;
    uint64_t reserved_bytes = 0;
    double owed_bytes = 0;  // Of those, what the limit has yet to allow. Below 0, it is credit.
    int64_t shared_stretches = 0;  // In a row, up to the last.
  };

  void AdvanceLocked(Deadline now) LACUNA_REQUIRES(mutex_);
  static void EndStretch(Lane& lane);
  // In bytes a second. Absent if repair has none.
  std::optional<double> LimitLocked(const Lane& lane) const LACUNA_REQUIRES(mutex_);

  Mutex mutex_;
  Deadline now_ LACUNA_GUARDED_BY(mutex_);
  int64_t stretch_ LACUNA_GUARDED_BY(mutex_) = 0;  // The number of the current one.
  // Two moving averages of the others' traffic. The quick one sees a herd arrive, and the slow one
  // bridges the pauses between its requests.
  double quick_bytes_per_s_ LACUNA_GUARDED_BY(mutex_) = 0;
  double slow_bytes_per_s_ LACUNA_GUARDED_BY(mutex_) = 0;
  std::array<Lane, 2> lanes_ LACUNA_GUARDED_BY(mutex_);  // By way.
};

}  // namespace lacuna::origin
