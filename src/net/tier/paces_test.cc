#include "net/tier/paces.h"

#include <gtest/gtest.h>

#include <vector>

namespace lacuna::net {
namespace {

class PacesTest : public testing::Test {
 protected:
  void SetUp() override {
    for (int i = 0; i < 4; ++i) links_.push_back(paces_.Open(origin_, true));
    paces_.CountSent(now_, 0);
  }

  void SendForASecond(uint64_t bytes) {
    paces_.CountSent(now_ += std::chrono::seconds(1), sent_ += bytes);
  }

  const Address origin_ = *Address::Parse("127.0.0.1:7700");
  Paces paces_;
  std::vector<std::shared_ptr<void>> links_;
  Deadline now_ = Clock::now();
  uint64_t sent_ = 0;
};

TEST_F(PacesTest, AStarvedStreamIsLowOnlyOnceTheLinkHasRoom) {
  SendForASecond(400'000'000);
  EXPECT_FALSE(paces_.IsLow(origin_, true, 2e6));
  SendForASecond(2'000'000);
  EXPECT_TRUE(paces_.IsLow(origin_, true, 2e6));
}

TEST_F(PacesTest, ACopyBetweenOriginsIsLowThoughTheLinkIsFull) {
  SendForASecond(400'000'000);
  EXPECT_TRUE(paces_.IsLow(origin_, false, 2e6));
  EXPECT_FALSE(paces_.IsLow(origin_, false, 100e6));
}

TEST_F(PacesTest, ATrialThatIsPassedShowsThatTheLinkItselfIsSlow) {
  SendForASecond(4'000'000);
  EXPECT_TRUE(paces_.IsLow(origin_, true, 1e6));
  paces_.Passed(origin_, true);
  EXPECT_FALSE(paces_.IsLow(origin_, true, 1e6));
}

}  // namespace
}  // namespace lacuna::net
