#include "net/notice_wire.h"

#include <gtest/gtest.h>

namespace lacuna::net {
namespace {

SpreadNews WithFiles(uint64_t count) {
  SpreadNews news{.id = "spread", .replaces = {Sha256("old")}};
  for (uint64_t i = 0; i < count; ++i) news.files.push_back({Sha256(std::to_string(i)), i});
  return news;
}

TEST(NoticeWireTest, PartsThatOverlapOrLeaveAGapNeverMisplaceAFile) {
  SpreadNews heard;
  Extend(heard, PartAfter(WithFiles(5), 2));
  EXPECT_TRUE(heard.files.empty());
  Extend(heard, PartAfter(WithFiles(3), 0));
  Extend(heard, PartAfter(WithFiles(2), 3));
  Extend(heard, PartAfter(WithFiles(5), 2));
  EXPECT_EQ(ToJson(heard), ToJson(WithFiles(5)));
}

TEST(NoticeWireTest, SpreadStopsGrowingAtItsLimit) {
  SpreadNews heard;
  Extend(heard, WithFiles(kSpreadFilesMax + 1));
  EXPECT_EQ(heard.files.size(), kSpreadFilesMax);
}

}  // namespace
}  // namespace lacuna::net
