// Preloaded before libfaketime 0.9.10, which shifts absolute timers even on the monotonic clock.
// Asio sets one for a deadline that has passed, and its loop would then lose all of its timers.
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

extern "C" [[gnu::visibility("default")]] int timerfd_settime(int timer, int flags,
                                                              const itimerspec* setting,
                                                              itimerspec* old) noexcept {
  return static_cast<int>(syscall(SYS_timerfd_settime, timer, flags, setting, old));
}
