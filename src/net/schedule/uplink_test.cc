#include "net/schedule/uplink.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace lacuna::net {
namespace {

using namespace std::chrono_literals;

// Ten flows from 80 ms away, through a queue of at most 50 ms.
class UplinkTest : public testing::Test {
 protected:
  // Returns the part of `rate` that they had.
  double Download(double rate, double others_seconds = 0) {
    constexpr Duration kStep = 4ms;
    constexpr Duration kTime = 4s;
    double bytes = 0;
    for (const Deadline end = now_ + kTime; now_ < end; now_ += kStep) {
      const double under_way = bytes == 0 ? 1e5 : 10 * window_.value_or(2e6);
      queue_seconds_ = std::clamp((under_way / rate) - 0.08, others_seconds, 0.05);
      const double step = std::min(rate, under_way / (0.08 + queue_seconds_)) * Seconds(kStep);
      const Uplink::Flow flow{static_cast<uint64_t>(step / 10), kStep, 80ms,
                              80ms + std::chrono::duration_cast<Duration>(1s * queue_seconds_)};
      for (int count = 0; count < 10; ++count) window_ = uplink_.Report(flow, now_);
      bytes += step;
    }
    return bytes / Seconds(kTime) / rate;
  }

  Uplink uplink_;
  Deadline now_ = Deadline(1h);
  std::optional<double> window_;
  double queue_seconds_ = 0;
};

TEST_F(UplinkTest, AFullUplinkStaysFullWithAShortQueueAndAWideOneHasNoWindows) {
  for (const double rate : {100e6, 10e6, 60e6}) {
    Download(rate);
    EXPECT_GT(Download(rate), 0.99);
    EXPECT_LT(queue_seconds_, 0.015);
  }
  Download(1e9);
  EXPECT_FALSE(window_);
}

TEST_F(UplinkTest, ItYieldsOnlyBrieflyToAQueueThatIsNotItsOwn) {
  EXPECT_GT(Download(50e6, 0.05), 0.65);
  // Such a queue comes and goes.
  for (const double seconds : {0.0, 0.05, 0.02, 0.05}) EXPECT_GT(Download(50e6, seconds), 0.99);
  for (const Duration pause : {1min, 0min, 1min}) {
    now_ += pause;
    EXPECT_GT(Download(50e6, 0.05), 0.99);
  }
  now_ += 1min;
  Download(50e6);
  EXPECT_TRUE(window_);
}

}  // namespace
}  // namespace lacuna::net
