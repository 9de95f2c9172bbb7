#include "net/schedule/share_out.h"

#include <gtest/gtest.h>

namespace lacuna::net {
namespace {

using Origins = std::vector<size_t>;

TEST(ShareOut, PreferenceDecidesAmongNearEqualsOnly) {
  const Origins first = {0, 1};
  const Origins second = {0, 2};
  const std::vector<Want> wants = {{1000, first}, {100, second}};
  EXPECT_EQ(ShareOut(wants, Origins{1, 2, 0}, 2000, 8), (Origins{1, 2}));
  EXPECT_EQ(ShareOut(wants, Origins{2, 0, 1}, 2000, 8), (Origins{0, 0}));
}

}  // namespace
}  // namespace lacuna::net
