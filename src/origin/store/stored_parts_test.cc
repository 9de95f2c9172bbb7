#include "origin/store/stored_parts.h"

#include <gtest/gtest.h>

#include "base/result_testing.h"
#include "base/scratch_testing.h"
#include "format/format_testing.h"
#include "origin/store/proof_cache.h"

namespace lacuna::origin {
namespace {

class StoredPartsTest : public ::testing::Test {
 protected:
  void SetUp() override {
    const auto upload = store_->BeginUpload(file_.bytes.size()).value();
    ASSERT_OK(upload->Append(file_.bytes));
    ASSERT_OK(store_->Install(*upload, "ticks", id_));
  }

  // Checks the proof that an origin with nothing in memory gives. Returns whether it read the
  // footer.
  bool ReadsFooter() {
    bool was_read = false;
    const auto read = [&] {
      was_read = true;
      return store_->ReadMetadata("ticks", {BlobKind::kFile, id_});
    };
    const auto item = ProofCache(0).Load("ticks", id_, names_, read, store_->parts());
    const auto right = ProofCache(0).Make("ticks", parts_, names_);
    EXPECT_TRUE(item && *item == *right);
    return was_read;
  }

  FileSystem& disk_ = PosixFileSystem();
  ScratchDirectory scratch_;
  std::unique_ptr<BlobStore> store_ = *BlobStore::Open(disk_, scratch_.path());
  const format::TestFile file_ =
      format::MakeTestFile({.row_groups = 16, .columns = 30, .rows_per_row_group = 1});
  const Digest id_ = file_.footer->id();
  const format::FooterParts parts_{*file_.footer};
  const std::vector<std::string> names_ = {"absent", "C7", "c29"};
  const Path path_ = scratch_.path() / "parts" / "ticks" / id_.Hex();
};

TEST_F(StoredPartsTest, AProofReadsTheFooterOnlyToReplacePartsThatAreLostOrDamaged) {
  EXPECT_FALSE(ReadsFooter());
  const std::string sound = disk_.ReadFile(path_).value();
  std::vector<std::string> damaged = {"", sound.substr(0, sound.size() / 2),
                                      std::string(sound.size(), '\0')};
  for (const size_t offset : std::vector<size_t>{0, 7, 9, 100, 1000, sound.size() - 1}) {
    damaged.emplace_back(sound)[offset] ^= 1;
  }
  for (const std::string& bytes : damaged) {
    ASSERT_OK(disk_.WriteFile(path_, bytes));
    EXPECT_TRUE(ReadsFooter());
    EXPECT_FALSE(ReadsFooter());
  }
  ASSERT_OK(disk_.Remove(path_));
  EXPECT_TRUE(ReadsFooter());
  EXPECT_FALSE(ReadsFooter());
}

TEST_F(StoredPartsTest, TheyGoWithTheirFileThoughAReadOrACrashBringsThemBack) {
  ASSERT_TRUE(BlobStore::Collector(*store_).Remove("ticks", {BlobKind::kFile, id_}).value());
  EXPECT_FALSE(disk_.Stat(path_).ok());
  store_->parts().Keep("ticks", parts_);
  EXPECT_FALSE(disk_.Stat(path_).ok());

  ASSERT_OK(disk_.WriteFile(path_, "parts"));
  store_.reset();
  store_ = *BlobStore::Open(disk_, scratch_.path());
  ASSERT_OK(store_->List("ticks"));
  EXPECT_FALSE(disk_.Stat(path_).ok());
}

}  // namespace
}  // namespace lacuna::origin
