#include "cli/etcd_flags.h"

#include <gmock/gmock.h>

namespace lacuna::cli {
namespace {

// With etcd's defaults, a member grows by half a gigabyte and keeps every old revision.
TEST(EtcdFlags, AMemberKeepsFewWritesInMemoryAndCompactsItsHistory) {
  const CatalogMember member{
      .name = "c1", .client = {"10.0.0.1", 2379}, .peer = {"10.0.0.1", 2380}};
  EXPECT_THAT(
      EtcdFlags(member, {member}, {}),
      ::testing::IsSupersetOf({"--snapshot-count=10000", "--auto-compaction-retention=1h"}));
}

}  // namespace
}  // namespace lacuna::cli
