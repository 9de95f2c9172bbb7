#include "host/pool/desks.h"

#include <filesystem>

#include "base/result_testing.h"
#include "base/scratch_testing.h"

namespace lacuna::host {
namespace {

class DesksTest : public ::testing::Test {
 protected:
  const ScratchDirectory scratch_;
  const WorkerSettings settings_{.engine = {.spill_folder = scratch_.path()}};
  Desks desks_{settings_};
};

TEST_F(DesksTest, TheNextWorkerFindsAFolderWithNothingOfTheLastOnes) {
  const uint64_t desk = desks_.Take();
  ASSERT_OK(PosixFileSystem().MakeDirectory(settings_.SpillFolderOf(desk)));
  ASSERT_OK(PosixFileSystem().WriteFile(settings_.FolderOf(desk) / "stray", "rows"));
  EXPECT_NE(desks_.Take(), desk);
  desks_.Clear(desk);
  EXPECT_EQ(desks_.Take(), desk);
  EXPECT_TRUE(std::filesystem::is_empty(settings_.FolderOf(desk)));
}

TEST_F(DesksTest, TheFoldersOfABurstAreRemoved) {
  uint64_t desk = desks_.Take();
  while (std::filesystem::exists(settings_.FolderOf(desk))) desk = desks_.Take();
  ASSERT_OK(PosixFileSystem().MakeDirectory(settings_.FolderOf(desk)));
  desks_.Clear(desk);
  EXPECT_FALSE(std::filesystem::exists(settings_.FolderOf(desk)));
}

}  // namespace
}  // namespace lacuna::host
