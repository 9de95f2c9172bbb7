#include "net/tier/origins.h"

#include <gtest/gtest.h>

namespace lacuna::net {
namespace {

TEST(ExhaustedTest, OneOriginWithAWrongClockDoesNotCondemnOurCertificate) {
  const Error refused = Fail(Code::kDenied, "certificate_refused", "not yet valid");
  const Error down = Fail(Code::kUnavailable, "unreachable", "connection refused");
  EXPECT_EQ(Exhausted({refused}, 4).reason, "origins_unreachable");
  EXPECT_EQ(Exhausted({refused, down, down}).reason, "origins_unreachable");
  EXPECT_EQ(Exhausted({refused}).reason, "certificate_refused");
  EXPECT_EQ(Exhausted({down, refused, refused}).reason, "certificate_refused");
}

}  // namespace
}  // namespace lacuna::net
