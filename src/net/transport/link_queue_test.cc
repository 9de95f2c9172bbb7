#include "net/transport/link_queue.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace lacuna::net {
namespace {

using namespace std::chrono_literals;

constexpr double kLinkRate = 125e6;
constexpr int kFlows = 10;
constexpr Duration kStep = 4ms;
constexpr double kQueueSecondsMax = 0.05;

// Flows on a link whose packets are delayed by `other_seconds` for reasons that are not theirs.
class LinkQueueTest : public testing::Test {
 protected:
  // Returns the part of the link's rate that they had.
  double Download(Duration time, double other_seconds = 1e-4) {
    double bytes = 0;
    for (const Deadline end = now_ + time; now_ < end; now_ += kStep) {
      const double under_way = kFlows * window_.value_or(1e9);
      const double rate = std::min(kLinkRate, under_way / other_seconds);
      queue_seconds_ = std::clamp((under_way / kLinkRate) - other_seconds, 0.0, kQueueSecondsMax);
      flow_.bytes = static_cast<uint64_t>(rate / kFlows * Seconds(kStep));
      flow_.round_trip = flow_.least_round_trip + std::chrono::duration_cast<Duration>(
                                                      1s * (other_seconds + queue_seconds_));
      for (int flow = 0; flow < kFlows; ++flow) window_ = queue_.Report(flow_, now_);
      bytes += rate * Seconds(kStep);
    }
    return bytes / Seconds(time) / kLinkRate;
  }

  LinkQueue queue_;
  LinkQueue::Flow flow_{.span = kStep, .between_hosts = true};
  Deadline now_ = Deadline() + 1h;
  std::optional<double> window_;
  double queue_seconds_ = 0;
};

TEST_F(LinkQueueTest, DownloadFromOriginsHasWindowsOnlyIfLongAndBesideSmallQueries) {
  flow_.between_hosts = false;
  Download(2s);
  EXPECT_FALSE(window_);
  now_ += 1s;
  queue_.KeepShortUntil(now_ + 1s);
  Download(100ms);
  EXPECT_FALSE(window_);
  Download(500ms);
  EXPECT_TRUE(window_);
  Download(500ms);
  EXPECT_FALSE(window_);
}

TEST_F(LinkQueueTest, FarFlowHasNoWindow) {
  flow_.least_round_trip = 80ms;
  queue_.KeepShortUntil(Deadline::max());
  Download(2s);
  EXPECT_FALSE(window_);
}

TEST_F(LinkQueueTest, QueueOfAFullLinkIsShorterTheNearerASmallQueryIs) {
  EXPECT_GT(Download(8s), 0.99);
  EXPECT_LT(queue_seconds_, 0.009);
  queue_.KeepShortUntil(Deadline::max());
  EXPECT_GT(Download(1s), 0.99);
  EXPECT_LT(queue_seconds_, 0.005);
  queue_.MakeWayFor(now_);
  EXPECT_GT(Download(50ms), 0.99);
  EXPECT_LT(queue_seconds_, 0.002);
  Download(100ms);
  EXPECT_GT(queue_seconds_, 0.003);
}

TEST_F(LinkQueueTest, DelayThatIsNotOursCostsLittle) {
  for (const bool small_queries : {false, true}) {
    queue_.KeepShortUntil(small_queries ? Deadline::max() : Deadline::min());
    for (const double other_seconds : {0.003, 0.01, 0.02, 0.05, 0.3}) {
      now_ += 1s;
      window_.reset();
      const double share = Download(10s, other_seconds);
      EXPECT_GT(share, small_queries ? 0.9 : 0.94) << other_seconds;
    }
  }
}

TEST_F(LinkQueueTest, DelayThatBeginsMidwayCostsOnlyAMoment) {
  Download(5s);
  Download(2s, 0.05);
  EXPECT_GT(Download(5s, 0.05), 0.94);
}

}  // namespace
}  // namespace lacuna::net
