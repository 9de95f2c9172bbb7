// Lets a test set the pace of this process's time, and move it ahead. Time that is moved ahead ends
// grace periods and so frees data, which is why only a flag at the start turns this on.
//
// The linker sends our code's readings of the clocks, and its timed waits on condition variables,
// through test_clock.cc (see `lacuna_test_clock` in CMakeLists.txt). So `Clock`, SleepFor() and
// WallMicros() all follow, and no caller can forget to. Shared libraries, such as the engine and
// OpenSSL, and child processes, such as a host's workers, keep real time. An event loop's timer
// never fires early by this clock, but after an advance it may sleep on for the rest of its wait.
// All of this is thread-safe.
#pragma once

#include "base/clock.h"

namespace lacuna::test_clock {

// SetRate() and Advance() may be called only after it. A wait that has begun keeps real time.
void TurnOn();
bool IsOn();

// `Clock` runs at this many seconds for each real one. At 0 it stands still, so no timeout or hedge
// comes due, and no sleep ends. The wall clock keeps its pace, since nodes compare theirs.
void SetRate(double rate);
// Moves `Clock`, the wall clock and the time since boot ahead together, as if that time had passed.
void Advance(Duration by);

// For a unit test whose mocks all keep time by `Clock`. While it exists, a stall of the machine
// looks so many times shorter to them. Then the clock jumps ahead to real time.
class SlowMotion {
 public:
  explicit SlowMotion(int times);
  SlowMotion(const SlowMotion&) = delete;
  SlowMotion& operator=(const SlowMotion&) = delete;
  ~SlowMotion();
};

}  // namespace lacuna::test_clock
