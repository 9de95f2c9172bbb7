#include "base/control_group.h"

#include <gmock/gmock.h>

#include "base/result_testing.h"
#include "base/scratch_testing.h"

namespace lacuna {
namespace {

class ControlGroup : public ::testing::Test {
 protected:
  void Write(const Path& file, std::string_view text) {
    ASSERT_OK(PosixFileSystem().MakeDirectories((root_.path() / file).parent_path()));
    ASSERT_OK(PosixFileSystem().WriteFile(root_.path() / file, text));
  }
  GroupLimits Read() const { return ReadGroupLimits(root_.path()); }

 private:
  ScratchDirectory root_;
};

TEST_F(ControlGroup, TheLowestLimitOnTheWayDownCounts) {
  Write("proc/self/cgroup", "0::/user.slice/lacuna:1.service\n");
  EXPECT_FALSE(Read().memory_bytes || Read().cores);
  Write("sys/fs/cgroup/user.slice/memory.max", "2000000000\n");
  Write("sys/fs/cgroup/user.slice/cpu.max", "max 100000\n");
  Write("sys/fs/cgroup/user.slice/lacuna:1.service/memory.max", "max\n");
  Write("sys/fs/cgroup/user.slice/lacuna:1.service/cpu.max", "150000 100000\n");
  EXPECT_EQ(Read().memory_bytes, 2'000'000'000U);
  EXPECT_EQ(Read().cores, 2U);
}

TEST_F(ControlGroup, AContainerOfTheFirstVersionHasItsGroupAtTheTop) {
  Write("proc/self/cgroup", "4:memory:/docker/abc\n2:cpu,cpuacct:/docker/abc\n");
  Write("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712\n");
  Write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1\n");
  Write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000\n");
  EXPECT_FALSE(Read().memory_bytes || Read().cores);
  Write("sys/fs/cgroup/memory/memory.limit_in_bytes", "536870912\n");
  Write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "400000\n");
  EXPECT_EQ(Read().memory_bytes, 536'870'912U);
  EXPECT_EQ(Read().cores, 4U);
}

}  // namespace
}  // namespace lacuna
