#include "cli/command.h"

#include <gtest/gtest.h>

#include <string>
#include <thread>
#include <vector>

#include "base/resident_memory.h"

namespace lacuna::cli {
namespace {

using std::chrono::milliseconds;

TEST(DaemonTest, GivesBackWhatAThreadFreedAfterEachBurstOfWork) {
  if (kSanitized) GTEST_SKIP() << "a sanitizer replaces malloc";
  constexpr size_t kBurstBytes = size_t{64} << 20U;
  constexpr size_t kBlockBytes = size_t{32} << 10U;  // Too small for a mapping of its own.
  const uint64_t limit = OwnResidence().private_bytes + (kBurstBytes / 2);
  const std::jthread daemon(
      [](const std::stop_token& stop) { WaitUntilStopped(stop, milliseconds(5)); });
  std::vector<std::string> kept;
  for (int burst = 0; burst < 2; ++burst) {
    std::jthread([&] {
      std::vector<std::string> blocks(kBurstBytes / kBlockBytes, std::string(kBlockBytes, 'x'));
      EXPECT_GT(OwnResidence().private_bytes, limit);
      // free() gives back only the end of a heap, which these keep in use.
      for (size_t i = 0; i < blocks.size(); i += 32) kept.push_back(std::move(blocks[i]));
    }).join();
    const Deadline deadline = After(std::chrono::minutes(1));
    while (OwnResidence().private_bytes > limit && Clock::now() < deadline) {
      std::this_thread::sleep_for(milliseconds(1));
    }
    ASSERT_LE(OwnResidence().private_bytes, limit);
  }
}

}  // namespace
}  // namespace lacuna::cli
