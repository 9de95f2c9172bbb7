#include "origin/store/leeway.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <optional>

namespace lacuna::origin {
namespace {

using namespace std::chrono_literals;

// An origin's link, of which repair's many connections take four fifths whenever they may.
class LinkTest : public testing::TestWithParam<double> {
 protected:
  struct Shares {
    double hosts = 0;
    double repair = 0;
  };

  // Hosts want that share of the link. Returns the shares that each side got.
  Shares Play(Duration length, double hosts_want, bool repairs = true) {
    constexpr Duration kStep = 1ms;
    const double step_bytes = link_bytes_per_s_ * Seconds(kStep);
    const double step_share = Seconds(kStep) / Seconds(length);
    Shares got;
    for (const Deadline end = now_ + length; now_ < end; now_ += kStep) {
      if (repairs && allowed_ < 1 && !turn_)
        turn_ = leeway_.Reserve(Leeway::Way::kOut, static_cast<uint64_t>(step_bytes), now_);
      if (turn_ && leeway_.TimeToWait(*turn_, now_) == Duration::zero()) {
        turn_.reset();
        allowed_ += 1;
      }
      const double repair = std::min(allowed_, std::max(0.8, 1 - hosts_want));
      const double hosts = std::min(hosts_want, 1 - repair);
      allowed_ -= repair;
      leeway_.NoteOthers(static_cast<uint64_t>(hosts * step_bytes), now_);
      got = {got.hosts + (hosts * step_share), got.repair + (repair * step_share)};
    }
    return got;
  }

  double link_bytes_per_s_ = GetParam();
  Leeway leeway_;
  Deadline now_ = Deadline(1000h);
  std::optional<Leeway::Ticket> turn_;
  double allowed_ = 0;  // What repair may send now, in steps of the whole link.
};

TEST_P(LinkTest, RepairHasAnIdleLinkToItself) { EXPECT_GT(Play(10s, 0).repair, 0.99); }

TEST_P(LinkTest, AHerdTakesTheLinkAndGivesItBack) {
  Play(10s, 0);
  EXPECT_GT(Play(2s, 1).hosts, 0.8);
  const Shares lasting = Play(60s, 1);
  EXPECT_GT(lasting.hosts, 0.85);
  EXPECT_GT(lasting.repair, 0.05);
  EXPECT_GT(Play(3s, 0).repair, 0.8);
}

TEST_P(LinkTest, ARepairThatBeginsUnderSteadyLoadFindsWhatIsFree) {
  Play(10s, 0.2, /*repairs=*/false);
  Play(60s, 0.2);
  const Shares shares = Play(60s, 0.2);
  EXPECT_GT(shares.hosts, 0.199);
  EXPECT_GT(shares.repair, 0.45);
}

TEST_P(LinkTest, ItNoticesThatTheLinkHasBecomeSlower) {
  link_bytes_per_s_ *= 10;
  Play(10s, 0);
  link_bytes_per_s_ /= 10;
  Play(5s, 0);
  EXPECT_GT(Play(2s, 1).hosts, 0.8);
}

INSTANTIATE_TEST_SUITE_P(Leeway, LinkTest, testing::Values(125e6, 1250e6, 12'500e6));

}  // namespace
}  // namespace lacuna::origin
