#include "publish/input/upload_window.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace lacuna::publish {
namespace {

class UploadWindowTest : public testing::Test {
 protected:
  // Uploads for 30 s, and returns the window at the end.
  size_t Settle(uint64_t file_mb_s, uint64_t link_mb_s) {
    for (int step = 0; step < 30'000; ++step) {
      now_ += std::chrono::milliseconds(1);
      sent_bytes_ += 1000 * std::min(window_.files() * file_mb_s, link_mb_s);
      window_.Observe(now_, sent_bytes_);
    }
    return window_.files();
  }

 private:
  UploadWindow window_;
  Deadline now_;
  uint64_t sent_bytes_ = 0;
};

TEST_F(UploadWindowTest, StaysNarrowWhereTwoFilesFillTheLink) { EXPECT_EQ(Settle(300, 50), 2); }

TEST_F(UploadWindowTest, WidensUntilTheLinkIsFull) { EXPECT_EQ(Settle(100, 1200), 16); }

TEST_F(UploadWindowTest, WidensWhenEachUploadSlowsDown) {
  ASSERT_EQ(Settle(300, 400), 2);
  EXPECT_EQ(Settle(50, 400), 8);
}

TEST_F(UploadWindowTest, StaysNarrowWhenTheLinkSlowsDown) {
  ASSERT_EQ(Settle(300, 400), 2);
  EXPECT_EQ(Settle(300, 100), 2);
}

}  // namespace
}  // namespace lacuna::publish
