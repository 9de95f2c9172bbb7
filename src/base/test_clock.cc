#include "base/test_clock.h"

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <ctime>

#include "base/mutex.h"
#include "base/result.h"

namespace lacuna::test_clock {

using WallTime = std::chrono::system_clock::time_point;

// With --wrap=NAME, the linker resolves our calls of NAME to __wrap_NAME, and __real_NAME to NAME.
Deadline RealSteadyNow() asm("__real__ZNSt6chrono3_V212steady_clock3nowEv");
Deadline SteadyNow() asm("__wrap__ZNSt6chrono3_V212steady_clock3nowEv");
WallTime RealWallNow() asm("__real__ZNSt6chrono3_V212system_clock3nowEv");
WallTime WallNow() asm("__wrap__ZNSt6chrono3_V212system_clock3nowEv");
int RealGetTime(clockid_t clock, timespec* time) asm("__real_clock_gettime");
int GetTime(clockid_t clock, timespec* time) asm("__wrap_clock_gettime");
int RealWait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
             const timespec* until) asm("__real_pthread_cond_clockwait");
int Wait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
         const timespec* until) asm("__wrap_pthread_cond_clockwait");

namespace {

// A waiting thread looks this often at whether the test has moved the clock.
constexpr Duration kLookInterval = std::chrono::milliseconds(10);

std::atomic<bool> is_on = false;
std::atomic<Duration> advanced = Duration::zero();

// The clock showed `shown_then` at the real time `real_then`, and has run at `pace` since.
Mutex pace_mutex;
Deadline real_then LACUNA_GUARDED_BY(pace_mutex);
Deadline shown_then LACUNA_GUARDED_BY(pace_mutex);
double pace LACUNA_GUARDED_BY(pace_mutex) = 1;

Deadline ShownAt(Deadline real) LACUNA_REQUIRES(pace_mutex) {
  return shown_then + std::chrono::duration_cast<Duration>((real - real_then) * pace);
}

Duration ToDuration(const timespec& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

timespec ToTimespec(Duration time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return {.tv_sec = seconds.count(), .tv_nsec = (time - seconds).count()};
}

}  // namespace

void TurnOn() {
  const MutexLock lock(pace_mutex);
  if (!is_on.exchange(true)) shown_then = real_then = RealSteadyNow();
}

bool IsOn() { return is_on.load(std::memory_order_relaxed); }

void SetRate(double rate) {
  LACUNA_CHECK(IsOn() && rate >= 0);
  const MutexLock lock(pace_mutex);
  const Deadline real = RealSteadyNow();
  shown_then = ShownAt(real);
  real_then = real;
  pace = rate;
}

void Advance(Duration by) {
  LACUNA_CHECK(IsOn() && by >= Duration::zero());
  const MutexLock lock(pace_mutex);
  advanced = advanced.load() + by;
}

SlowMotion::SlowMotion(int times) {
  LACUNA_CHECK(!IsOn() && times >= 1);
  TurnOn();
  SetRate(1.0 / times);
}

SlowMotion::~SlowMotion() { is_on = false; }

Deadline SteadyNow() {
  if (!IsOn()) return RealSteadyNow();
  const MutexLock lock(pace_mutex);
  return ShownAt(RealSteadyNow()) + advanced.load();
}

WallTime WallNow() { return IsOn() ? RealWallNow() + advanced.load() : RealWallNow(); }

int GetTime(clockid_t clock, timespec* time) {
  const int result = RealGetTime(clock, time);
  if (IsOn() && result == 0 && clock == CLOCK_BOOTTIME) {
    *time = ToTimespec(ToDuration(*time) + advanced.load());
  }
  return result;
}

int Wait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
         const timespec* until) {
  if (!IsOn() || clock != CLOCK_MONOTONIC) return RealWait(condition, mutex, clock, until);
  const Deadline deadline(ToDuration(*until));
  const Deadline now = SteadyNow();
  const Duration wait = deadline > now ? std::min(deadline - now, kLookInterval) : Duration::zero();
  const timespec look = ToTimespec((RealSteadyNow() + wait).time_since_epoch());
  const int result = RealWait(condition, mutex, clock, &look);
  // Before the deadline, the caller takes this for a spurious wakeup.
  return result == ETIMEDOUT && SteadyNow() < deadline ? 0 : result;
}

}  // namespace lacuna::test_clock
