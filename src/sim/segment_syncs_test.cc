// What the files in a segment share: one sync, and its failure.
#include <gtest/gtest.h>

#include <cerrno>
#include <utility>
#include <vector>

#include "base/result_testing.h"
#include "mirror/mirror_testing.h"
#include "sim/disk.h"

namespace lacuna::sim {
namespace {

using mirror::Wish;

class SegmentSyncsTest : public ::testing::Test {
 protected:
  SegmentSyncsTest() {
    for (int64_t i = 0; i < 50; ++i) {
      files_.push_back(
          format::MakeTestFile({.first_row = i * 1000, .seed = static_cast<uint64_t>(i) + 1}));
    }
    mirror::Options options{.folder = "/data", .own_small_files_max = 0};
    options.tidy_interval = {};
    mirror_ = mirror::Mirror::Open(disk_, options).value();
    EXPECT_OK(Query(0, 1));
  }

  Result<mirror::ChunkCount> Query(size_t first, size_t count) {
    std::vector<Wish> wishes;
    wishes.reserve(count);
    for (size_t i = first; i < first + count; ++i) wishes.push_back({&files_[i]});
    return mirror::RunQuery(*mirror_, "ticks", wishes);
  }
  std::unique_ptr<mirror::Admission> WriteWithoutCommit(size_t file) {
    const Wish wish{&files_[file]};
    auto fill = mirror_->Begin({wish.ToChunks("ticks")}).value();
    EXPECT_OK(mirror::Supply(*fill, {&wish, 1}));
    return fill;
  }

  int syncs_ = 0;
  bool fails_next_sync_ = false;
  Disk disk_;
  std::vector<format::TestFile> files_;
  std::unique_ptr<mirror::Mirror> mirror_;
};

TEST_F(SegmentSyncsTest, AFillOfManySmallFilesSyncsTheSegmentAndTheDatabase) {
  disk_.Observe([this](const Disk::Call& call) {
    if (call.verb.starts_with("sync")) ++syncs_;
    return 0;
  });
  ASSERT_OK(Query(1, 49));
  EXPECT_EQ(syncs_, 2);
}

TEST_F(SegmentSyncsTest, AFailedSyncLosesTheWritesOfOtherFillsToo) {
  const auto failing = WriteWithoutCommit(1);
  const auto running = WriteWithoutCommit(2);
  WriteWithoutCommit(3);
  fails_next_sync_ = true;
  disk_.Observe([this](const Disk::Call& call) {
    return call.verb.starts_with("sync") && std::exchange(fails_next_sync_, false) ? EIO : 0;
  });
  EXPECT_FALSE(failing->Commit().ok());
  const Status committed = running->Commit();
  ASSERT_FALSE(committed.ok());
  EXPECT_EQ(committed.error().reason, Reason::kFillIncomplete);
  for (const size_t file : {1, 2, 3}) {
    EXPECT_EQ(Query(file, 1).value().chunks, files_[file].footer->chunk_count());
  }
  EXPECT_EQ(Query(0, 4).value().chunks, 0);
}

}  // namespace
}  // namespace lacuna::sim
