#include "net/tier/origins.h"

#include <gtest/gtest.h>

namespace lacuna::net {
namespace {

TEST(ExhaustedTest, OneOriginWithAWrongClockDoesNotCondemnOurCertificate) {
  const Error refused = Fail(Code::kDenied, Reason::kCertificateRefused, "not yet valid");
  const Error down = Fail(Code::kUnavailable, Reason::kUnreachable, "connection refused");
  EXPECT_EQ(Exhausted({refused}, 4).reason, Reason::kOriginsUnreachable);
  EXPECT_EQ(Exhausted({refused, down, down}).reason, Reason::kOriginsUnreachable);
  EXPECT_EQ(Exhausted({refused}).reason, Reason::kCertificateRefused);
  EXPECT_EQ(Exhausted({down, refused, refused}).reason, Reason::kCertificateRefused);
}

}  // namespace
}  // namespace lacuna::net
