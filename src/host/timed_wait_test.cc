#include <gtest/gtest.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <format>
#include <fstream>
#include <thread>

#include "base/clock.h"

namespace lacuna::host {
namespace {

// The machine's clock is not ours to set, so this asks the kernel which clock the wait is on.
TEST(TimedWait, IsNotOnTheWallClock) {
  std::atomic<pid_t> id = 0;
  const std::jthread sleeper([&](const std::stop_token& stop) {
    id = ::gettid();
    SleepFor(std::chrono::hours(1), stop);
  });
  for (const Deadline end = After(std::chrono::seconds(60)); Clock::now() < end;) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    if (id == 0) continue;
    std::ifstream call(std::format("/proc/self/task/{}/syscall", id.load()));
    if (!call) GTEST_SKIP() << "the kernel does not show a thread's call";
    int64_t number = 0;
    uint64_t address = 0;
    uint64_t operation = 0;
    uint64_t value = 0;
    uint64_t timeout = 0;
    call >> number >> std::hex >> address >> operation >> value >> timeout;
    if (number != SYS_futex || timeout == 0) continue;
    EXPECT_EQ(operation & FUTEX_CLOCK_REALTIME, 0U);
    return;
  }
  FAIL() << "the thread never waited";
}

}  // namespace
}  // namespace lacuna::host
