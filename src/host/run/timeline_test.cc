#include "host/run/timeline.h"

#include <gmock/gmock.h>

#include <optional>

namespace lacuna::host {
namespace {

using namespace std::chrono_literals;

TEST(Timeline, OverlappingWaitsCountOnceForTheForemost) {
  Clock::time_point now;
  Timeline timeline([&now] { return now; });
  now += 1s;
  std::optional<Timeline::Wait> fetch(std::in_place, timeline, Phase::kFetch);
  now += 2s;
  {
    const Timeline::Wait metadata(timeline, Phase::kMetadata);
    now += 4s;
    const Timeline::Wait client(timeline, Phase::kClient);
    now += 8s;
    EXPECT_EQ(timeline.Read().phase, Phase::kMetadata);
    EXPECT_EQ(timeline.Read().in_phase, 12s);
  }
  now += 16s;
  fetch.reset();
  now += 32s;
  EXPECT_THAT(timeline.Read().spent, ::testing::ElementsAre(33s, 0s, 18s, 0s, 0s, 12s, 0s, 0s));
  EXPECT_EQ(timeline.Read().total, 63s);
}

}  // namespace
}  // namespace lacuna::host
