// A wall clock with a record of its steps, by which an origin tells how much time has really
// passed.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/mutex.h"
#include "net/wire_json.h"

namespace lacuna::origin {

struct ClockStep {
  int64_t ago_ms = 0;   // In real time.
  int64_t size_ms = 0;  // Negative if the clock went back.
};

struct ClockReading {
  int64_t now_ms = 0;
  std::vector<ClockStep> steps;  // Oldest first.
  int64_t age_ms = 0;            // Of this record. Earlier steps are not known.

  // As it will be after that much real time, if the clock makes no step.
  ClockReading Later(int64_t by_ms) const;
  // The reading `wall_ms`, taken when at least `passed_ms` of real time have gone by. Whatever
  // else the clock has advanced counts as a step.
  ClockReading Then(int64_t wall_ms, int64_t passed_ms) const;
  // The lowest time that the clock has shown in the last `span_ms` of real time. So whatever it
  // dated then or earlier is at least that old.
  int64_t LowestIn(int64_t span_ms) const;
  // The earliest time from which the clock has jumped forward over `time_ms`, if it has. A jump
  // that only takes it back to where it has been before does not count.
  std::optional<int64_t> SkippedFrom(int64_t time_ms) const;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClockStep, ago_ms, size_ms)
LACUNA_GROWN_JSON(ClockReading, (now_ms, steps), age_ms)

// This machine's. Thread-safe. Its uptime measures real time, so all the time across a reboot, or
// a move to another machine, counts as a step.
class WallClock {
 public:
  WallClock();

  ClockReading Read();
  // Takes up the record that Save() left. One that is absent or damaged has no steps.
  Status Load(FileSystem& file_system, const Path& path);
  // For one thread. Call it often: it writes only after a step, or once a minute.
  Status Save(FileSystem& file_system, const Path& path);

 private:
  struct Sample {
    int64_t uptime_ms = 0;
    ClockReading reading;
    std::string boot;  // The kernel's id for the boot that the uptime is of.

    NLOHMANN_DEFINE_TYPE_INTRUSIVE_WITH_DEFAULT(Sample, uptime_ms, reading, boot)
  };

  static Sample Take();
  Sample Advance();

  Mutex mutex_;
  Sample last_ LACUNA_GUARDED_BY(mutex_);
  std::optional<Sample> saved_;
};

}  // namespace lacuna::origin
