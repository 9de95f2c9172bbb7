#include <filesystem>
#include <functional>
#include <thread>

#include "base/sqlite.h"
#include "mirror/fixture_testing.h"
#include "mirror/store/presence_schema.h"

namespace lacuna::mirror {
namespace {

using format::TestFile;

class DamageTest : public MirrorFixture {
 protected:
  DamageTest() {
    Fetches(first_);
    Fetches(second_);
  }

  Path DatabasePath() const { return options_.folder / "presence.db"; }

  void Rot(const TestFile& file, uint32_t index) {
    Overwrite(PathOf(file), file.footer->chunk_range(index).offset + 50, "rot");
  }

  // Commits without reading, as `lacuna fetch` does. Returns the chunks that it had to fetch again.
  static uint64_t Complete(Admission& admission, const TestFile& file) {
    if (admission.Commit().ok()) return 0;
    const Wish wish{&file, {}};
    const uint64_t fetched = Supply(admission, {&wish, 1}).value().chunks;
    EXPECT_OK(admission.Commit());
    return fetched;
  }

  // Both files answer, and what was mended lasts.
  void ExpectHealing() {
    Fetches(first_);
    Fetches(second_);
    Restart();
    EXPECT_EQ(Fetches(first_) + Fetches(second_), 0);
    EXPECT_EQ(mirror_->Verify().value().damaged_chunks, 0);
    EXPECT_EQ(HeldChunks(), 2 * kChunks);
  }

  const TestFile first_ = File(0);
  const TestFile second_ = File(1);
};

TEST_F(DamageTest, HoleInAHeldChunkCostsOneFetch) {
  const uint64_t offset = first_.footer->chunk_range(3).offset + 8192;
  ASSERT_OK(disk_.Open(PathOf(first_), OpenMode::kWrite).value()->PunchHole(offset, 4096));
  EXPECT_EQ(Fetches(first_), 1);
  EXPECT_EQ(mirror_->usage().damaged_chunks, 1);
  ExpectHealing();
}

TEST_F(DamageTest, VerifyDropsExactlyWhatIsDamaged) {
  Rot(first_, 3);
  std::filesystem::remove(PathOf(second_));
  uint64_t last_done = 0;
  const VerifyReport report =
      mirror_->Verify([&](uint64_t done, uint64_t /*total*/) { last_done = done; }).value();
  EXPECT_EQ(report.damaged_chunks, 1 + kChunks);
  EXPECT_EQ(report.damaged_files, 1);
  EXPECT_GT(last_done, kFileBytes);
  EXPECT_EQ(HeldChunks(), kChunks - 1);
  ExpectHealing();
}

TEST_F(DamageTest, FillDoesNotWriteIntoADeletedFile) {
  const TestFile third = File(2);
  Fetches(third, {0});
  std::filesystem::remove_all(options_.folder / "mirror");
  EXPECT_EQ(Fetches(third), kChunks);
  Restart();
  EXPECT_EQ(Fetches(third), 0);
}

TEST_F(DamageTest, FileDeletedMidFillWithItsDescriptorClosedIsStartedAgain) {
  options_.descriptors_max = 1;
  Restart();
  const TestFile third = File(2);
  const auto admission = Begin(third).value();
  ASSERT_OK(admission->Write(third.Verified(0)));
  Fetches(first_);
  std::filesystem::remove(PathOf(third));
  ASSERT_OK(admission->Write(third.Verified(1)));
  const Wish wish{&third, {}};
  EXPECT_EQ(Supply(*admission, {&wish, 1}).value().chunks, kChunks - 1);
  ASSERT_OK(admission->Commit());
  EXPECT_EQ(Fetches(third), 0);
}

// The history checker's case: the damage came before the first verify, which passed over it.
TEST_F(DamageTest, VerifyChecksWhatARunningFillHasWritten) {
  const TestFile third = File(2);
  const Wish wish{&third, {}};
  const auto admission = Begin(third).value();
  ASSERT_OK(Supply(*admission, {&wish, 1}));
  Rot(third, 3);
  EXPECT_EQ(mirror_->Verify().value().damaged_chunks, 1);
  EXPECT_EQ(Complete(*admission, third), 1);
  EXPECT_EQ(mirror_->Verify().value().damaged_chunks, 0);
  EXPECT_EQ(HeldChunks(), 3 * kChunks);
}

TEST_F(DamageTest, LeftoversAreCheckedBeforeARetryHoldsThem) {
  const TestFile third = File(2);
  const Wish wish{&third, {}};
  ASSERT_OK(Supply(*Begin(third).value(), {&wish, 1}));
  Rot(third, 3);
  EXPECT_EQ(Complete(*Begin(third).value(), third), 1);
  EXPECT_EQ(mirror_->Verify().value().damaged_chunks, 0);
}

TEST_F(DamageTest, FileDeletedOrCutShortAfterAFillsLastWriteIsNotHeld) {
  for (const bool deleted : {true, false}) {
    const TestFile file = File(deleted ? 2 : 3);
    const Wish wish{&file, {}};
    const auto admission = Begin(file).value();
    ASSERT_OK(Supply(*admission, {&wish, 1}));
    std::filesystem::resize_file(PathOf(file), kFileBytes / 2);
    if (deleted) std::filesystem::remove(PathOf(file));
    EXPECT_EQ(Complete(*admission, file), kChunks);
    EXPECT_EQ(mirror_->Verify().value().damaged_chunks, 0);
  }
}

TEST_F(DamageTest, CarryOverKeepsTheOldCopyIfTheNewOneIsDamaged) {
  const TestFile compacted = format::MergeTestFiles(std::vector{first_, second_});
  {
    const auto admission = Begin(compacted).value();
    Rot(compacted, 3);
    EXPECT_FALSE(admission->Commit().ok());
  }
  EXPECT_EQ(Fetches(compacted), 0);
  EXPECT_EQ(mirror_->Verify().value().damaged_chunks, 0);
}

TEST_F(DamageTest, OldCopyThatARunningFillKeptIsCheckedBeforeItIsHeldAgain) {
  const auto running = Begin(first_).value();
  Fetches(format::MergeTestFiles(std::vector{first_, second_}));
  Rot(first_, 3);
  EXPECT_EQ(Complete(*running, first_), 1);
  EXPECT_EQ(mirror_->Verify().value().damaged_chunks, 0);
}

TEST_F(DamageTest, FlushOutlastsTheDroppingOfItsFile) {
  for (int round = 0; round < 60; ++round) {
    const TestFile file = File(2 + round);
    const auto admission = Begin(file).value();
    ASSERT_OK(admission->Write(file.Verified(0)));
    std::filesystem::resize_file(PathOf(file), 1);
    const std::jthread finder([&] {
      std::this_thread::sleep_for(round * std::chrono::microseconds(10));
      std::string bytes = file.ChunkBytes(0);
      EXPECT_FALSE(admission->Read(kTable, *file.footer, 0, bytes).ok());
    });
    const Digest id = file.footer->id();
    ASSERT_OK(mirror_->Flush({&id, 1}));
  }
}

TEST_F(DamageTest, DeletedFileDoesNotStopEviction) {
  options_.descriptors_max = 1;
  Restart();
  const auto running = mirror_->Begin({{kTable, first_.footer, {0}}}).value();
  std::filesystem::remove(PathOf(first_));
  ASSERT_OK(mirror_->Evict({}));
  EXPECT_OK(mirror_->Tidy());
}

TEST_F(DamageTest, TruncatedFileHealsWhileRunning) {
  std::filesystem::resize_file(PathOf(first_), kFileBytes / 2);
  ExpectHealing();
}

TEST_F(DamageTest, DeletedAndTruncatedFilesHealAfterARestart) {
  mirror_.reset();
  std::filesystem::remove(PathOf(first_));
  std::filesystem::resize_file(PathOf(second_), 100);
  Restart();
  EXPECT_EQ(mirror_->GetFooter(kTable, first_.footer->id()), nullptr);
  ExpectHealing();
}

TEST_F(DamageTest, SwappedFilesHeal) {
  mirror_.reset();
  const Path spare = options_.folder / "spare";
  std::filesystem::rename(PathOf(first_), spare);
  std::filesystem::rename(PathOf(second_), PathOf(first_));
  std::filesystem::rename(spare, PathOf(second_));
  Restart();
  EXPECT_EQ(mirror_->GetFooter(kTable, first_.footer->id()), nullptr);
  ExpectHealing();
}

TEST_F(DamageTest, DeletedDatabaseLeavesNoStrayFiles) {
  mirror_.reset();
  std::filesystem::remove(DatabasePath());
  Restart();
  ASSERT_OK(mirror_->Tidy());
  EXPECT_LT(SparseBytes(), kChunkBytes);
  ExpectHealing();
}

TEST_F(DamageTest, DamageToAnyPageOfTheDatabaseHealsAndKeepsTheFloor) {
  const Head head{.token = {kTable, 7, Sha256("root")}, .uuid = "u"};
  ASSERT_OK(mirror_->floor().Release({&head, 1}));
  ASSERT_OK(mirror_->Tidy());
  mirror_.reset();
  const uint64_t size = disk_.Stat(DatabasePath())->size;
  for (uint64_t offset = 0; offset < size; offset += 4096) {
    SCOPED_TRACE(offset);
    mirror_.reset();
    Overwrite(DatabasePath(), offset, std::string(4096, '\xa5'));
    Restart();
    Fetches(first_);
    ASSERT_OK(mirror_->Verify());
    ExpectHealing();
    EXPECT_EQ(mirror_->floor().Get(kTable).value().value_or(Head()).token, head.token);
  }
}

// SQLite keeps it as text, with no checksum, and most changes to a name or an operator still parse.
TEST_F(DamageTest, AFlippedBitInTheDatabasesSchemaHeals) {
  for (const std::string_view word : {"footer_bytes", "old.", "- old", "held_chunks"}) {
    SCOPED_TRACE(word);
    mirror_.reset();
    const std::string bytes = disk_.ReadFile(DatabasePath()).value();
    const size_t offset = bytes.find(word);
    ASSERT_NE(offset, std::string::npos);
    Overwrite(DatabasePath(), offset, std::string(1, static_cast<char>(bytes[offset] ^ 0x10)));
    Restart();
    EXPECT_EQ(mirror_->usage().database_rebuilds, 1);
    ExpectHealing();
  }
}

// One in the count of rows made a query loop for ever, and byte 18 makes the file read-only.
TEST_F(DamageTest, AFlippedBitInTheHeaderOfAnyPageOfTheDatabaseStopsNoQuery) {
  ASSERT_OK(mirror_->Tidy());
  mirror_.reset();
  const std::string sound = disk_.ReadFile(DatabasePath()).value();
  const Path saved = options_.folder.parent_path() / "saved";
  std::filesystem::copy(options_.folder, saved, std::filesystem::copy_options::recursive);
  std::vector<size_t> offsets = {18};
  for (size_t page = 4096; page < sound.size(); page += 4096) {
    offsets.insert(offsets.end(), {page, page + 4, page + 5});
  }
  const TestFile third = File(7);
  for (const size_t offset : offsets) {
    SCOPED_TRACE(offset);
    mirror_.reset();
    std::filesystem::remove_all(options_.folder);
    std::filesystem::copy(saved, options_.folder, std::filesystem::copy_options::recursive);
    Overwrite(DatabasePath(), offset, std::string(1, static_cast<char>(sound[offset] ^ 0x10)));
    Restart();
    Fetches(first_);
    Fetches(second_);
    Fetches(third);
    ASSERT_OK(mirror_->Tidy());
  }
}

TEST_F(DamageTest, ADamagedFormatNumberIsMendedAndCostsNothing) {
  ASSERT_OK(mirror_->Pin("kept", {}, {}));
  for (size_t offset = 60; offset < 64; ++offset) {
    for (const int flipped : {1, 2, 4, 8, 16, 32, 64, 128, 255}) {
      SCOPED_TRACE(std::format("{} ^ {}", offset, flipped));
      mirror_.reset();
      const char sound = disk_.ReadFile(DatabasePath()).value()[offset];
      ASSERT_EQ(sound, offset == 63 ? kPresenceFormatVersion : 0);
      Overwrite(DatabasePath(), offset, std::string(1, static_cast<char>(sound ^ flipped)));
      Restart();
      EXPECT_EQ(Fetches(first_), 0);
      EXPECT_EQ(mirror_->Pins().size(), 1);
    }
  }
}

TEST_F(DamageTest, DamageToSqlitesOwnFormatNumberCostsARefetch) {
  mirror_.reset();
  Overwrite(DatabasePath(), 47, "\x14");
  Restart();
  ExpectHealing();
}

TEST_F(DamageTest, ALaterFormatIsLeftAloneThoughItsNumberIsABitFromOurs) {
  mirror_.reset();
  {
    const auto later =
        Database::Open(disk_, DatabasePath(), kPresenceFormatVersion, kPresenceSchema).value();
    ASSERT_OK(later->Run("CREATE TABLE later (x)"));
    ASSERT_OK(later->Run("PRAGMA user_version = 3"));
  }
  const std::string stored = disk_.ReadFile(DatabasePath()).value();
  EXPECT_EQ(Mirror::Open(disk_, options_).error().reason, Reason::kUnknownFormat);
  EXPECT_EQ(disk_.ReadFile(DatabasePath()).value(), stored);
}

TEST_F(DamageTest, AWrongSizeInTheDatabaseDoesNotEatTheBudget) {
  options_.budget_bytes = 20 * kFileBytes;
  int64_t number = 7;
  for (const char* damage :
       {"UPDATE totals SET allocated_bytes = 1e9", "UPDATE files SET allocated_bytes = -1e9",
        "UPDATE files SET allocated_bytes = 1e9"}) {
    SCOPED_TRACE(damage);
    mirror_.reset();
    ASSERT_OK(Database::Open(disk_, DatabasePath(), kPresenceFormatVersion, kPresenceSchema)
                  .value()
                  ->Run(damage));
    Restart();
    const TestFile file = File(number++);
    const Wish wish{&file, {}};
    ASSERT_OK(RunQuery(*mirror_, kTable, {&wish, 1}));
    ASSERT_OK(mirror_->Tidy());
    EXPECT_EQ(Fetches(first_) + Fetches(second_), 0);
    EXPECT_GE(mirror_->usage().used_bytes, SparseBytes());
  }
}

TEST_F(DamageTest, LostFloorIsNotTakenForANewHost) {
  mirror_.reset();
  std::filesystem::remove(options_.folder / "floor.a");
  std::filesystem::remove(options_.folder / "floor.b");
  Restart();
  Restart();
  EXPECT_TRUE(mirror_->floor().damaged());
  EXPECT_EQ(Fetches(first_), 0);
}

}  // namespace
}  // namespace lacuna::mirror
