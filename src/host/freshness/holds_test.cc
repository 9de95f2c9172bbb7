#include "host/freshness/holds.h"

#include <gtest/gtest.h>

#include <array>

namespace lacuna::host {
namespace {

using namespace std::chrono_literals;

TEST(Holds, ANewerAnswerWaitsForAsLongAsTheHoldLastsFromThen) {
  Holds holds;
  Holds::Hold slow(holds);
  slow.Set({{"t", 4}}, 30ms);
  SleepFor(40ms, {});
  Holds::Hold quick(holds);
  const Clock::time_point start = Clock::now();
  quick.AwaitOthers(std::array{format::Token{"other", 1}, format::Token{"t", 5}}, {});
  EXPECT_GE(Clock::now() - start, 30ms);
}

}  // namespace
}  // namespace lacuna::host
