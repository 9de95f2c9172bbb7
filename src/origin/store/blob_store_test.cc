#include "origin/store/blob_store.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <latch>
#include <thread>

#include "base/result_testing.h"
#include "base/scratch_testing.h"
#include "format/format_testing.h"
#include "origin/store/metadata_cache.h"

namespace lacuna::origin {
namespace {

class BlobStoreTest : public ::testing::Test {
 protected:
  Status Put(std::string_view bytes) {
    LACUNA_ASSIGN(const auto upload, store_->BeginUpload(bytes.size()));
    LACUNA_TRY(upload->Append(bytes));
    return store_->Install(*upload, "ticks", blob_.digest);
  }
  bool Held(const std::string& table = "ticks") { return store_->Hold(table, {&blob_, 1}).at(0); }

  ScratchDirectory scratch_;
  std::unique_ptr<BlobStore> store_ = *BlobStore::Open(PosixFileSystem(), scratch_.path());
  const format::TestFile file_ = format::MakeTestFile();
  const BlobId blob_{BlobKind::kFile, file_.footer->id()};
};

TEST_F(BlobStoreTest, AFileBelongsToOneTableAndGivesItsFooter) {
  ASSERT_OK(Put(file_.bytes));
  EXPECT_TRUE(Held());
  EXPECT_FALSE(Held("quotes"));
  EXPECT_EQ(*store_->ReadMetadata("ticks", blob_), file_.footer->bytes());
  EXPECT_EQ(store_->ReadMetadata("quotes", blob_).error().code, Code::kMissing);
}

TEST_F(BlobStoreTest, CachedMetadataThatNobodyAsksForGoesThoughThereIsRoom) {
  ASSERT_OK(Put(file_.bytes));
  const std::string page = "a page";
  ASSERT_OK(store_->PutPages("ticks", {&page, 1}));
  for (const Duration idle_max : {Duration(std::chrono::hours(1)), Duration(1)}) {
    MetadataCache cache(*store_, uint64_t{1} << 30U, idle_max);
    ASSERT_NE(cache.Load("ticks", blob_), nullptr);
    ASSERT_NE(cache.Load("ticks", {BlobKind::kPage, Sha256(page)}), nullptr);
    EXPECT_EQ(cache.Find("ticks", blob_) == nullptr, idle_max == Duration(1));
  }
}

TEST_F(BlobStoreTest, AnUploadWithAnyWrongByteIsRefusedAndLeavesNothing) {
  for (size_t offset = 0; offset < file_.bytes.size(); offset += 97) {
    std::string damaged = file_.bytes;
    damaged[offset] ^= 1;
    ASSERT_EQ(Put(damaged).error().code, Code::kCorrupt) << offset;
  }
  EXPECT_FALSE(Put(format::MakeTestFile({.seed = 2}).bytes).ok());
  EXPECT_FALSE(Put("").ok());
  EXPECT_FALSE(Held());
  EXPECT_TRUE(std::filesystem::is_empty(scratch_.path() / "uploads"));
}

TEST_F(BlobStoreTest, ACollectorSparesWhatWasHeldAfterItBegan) {
  ASSERT_OK(Put(file_.bytes));
  {
    BlobStore::Collector collector(*store_);
    ASSERT_TRUE(Held());
    EXPECT_FALSE(*collector.Remove("ticks", blob_));
  }
  BlobStore::Collector collector(*store_);
  EXPECT_TRUE(*collector.Remove("ticks", blob_));
  EXPECT_FALSE(Held());
}

TEST_F(BlobStoreTest, ADamagedCopyIsServedButNotCountedUntilReplaced) {
  ASSERT_OK(Put(file_.bytes));
  store_->MarkDamaged("ticks", blob_, Fail(Code::kCorrupt, Reason::kBadChunk, "a test says so"));
  EXPECT_FALSE(Held());
  EXPECT_OK(store_->OpenBlob("ticks", blob_));
  ASSERT_OK(Put(file_.bytes));
  EXPECT_TRUE(Held());
}

TEST_F(BlobStoreTest, AnUploadThatCannotFitNamesTheDisk) {
  const auto upload = store_->BeginUpload(~uint64_t{0});
  ASSERT_FALSE(upload.ok());
  EXPECT_EQ(upload.error().code, Code::kNoSpace);
  EXPECT_NE(upload.error().message.find(scratch_.path().string()), std::string::npos);
  EXPECT_OK(Put(file_.bytes));
}

TEST_F(BlobStoreTest, UploadsThatBeginTogetherAreNotPromisedTheSameRoom) {
  for (int round = 0; round < 500; ++round) {
    const uint64_t most = *store_->RoomBytes() / 10 * 9;
    std::array<std::unique_ptr<BlobStore::Upload>, 4> uploads;
    std::latch ready(uploads.size());
    std::vector<std::jthread> threads;
    threads.reserve(uploads.size());
    for (auto& upload : uploads) {
      threads.emplace_back([&] {
        ready.arrive_and_wait();
        if (auto begun = store_->BeginUpload(most)) upload = *std::move(begun);
      });
    }
    threads.clear();
    ASSERT_GE(std::count(uploads.begin(), uploads.end(), nullptr), 3);
  }
}

TEST_F(BlobStoreTest, CompleteUsageHasWhatAnEarlierProcessStored) {
  ASSERT_OK(Put(file_.bytes));
  store_.reset();
  store_ = *BlobStore::Open(PosixFileSystem(), scratch_.path());
  store_->CompleteUsage();
  EXPECT_EQ(store_->usage().bytes, file_.bytes.size());
}

TEST_F(BlobStoreTest, ASecondProcessIsRefusedTheFolder) {
  EXPECT_EQ(BlobStore::Open(PosixFileSystem(), scratch_.path()).error().reason,
            Reason::kFolderInUse);
}

}  // namespace
}  // namespace lacuna::origin
