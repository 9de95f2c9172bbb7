#include "host/wire/request_memory.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "base/clock.h"
#include "base/result_testing.h"

namespace lacuna::host {
namespace {

using namespace std::chrono_literals;

TEST(RequestMemory, ARequestWaitsForTheRoomThatTheLastOneIsGivingUp) {
  RequestMemory memory(100, 1h);
  std::shared_ptr<void> last = *memory.Reserve(60);
  std::atomic<bool> given_up = false;
  const std::jthread ending([&] {
    std::this_thread::sleep_for(50ms);
    given_up = true;
    last.reset();
  });
  EXPECT_OK(memory.Reserve(60));
  EXPECT_TRUE(given_up);
}

TEST(RequestMemory, ARequestThatStillDoesNotFitIsRefusedAndCountsForNothing) {
  RequestMemory memory(100, 1ms);
  const std::shared_ptr<void> running = *memory.Reserve(60);
  EXPECT_EQ(memory.Reserve(41).error().reason, Reason::kHostBusy);
  EXPECT_OK(memory.Reserve(40));
}

}  // namespace
}  // namespace lacuna::host
