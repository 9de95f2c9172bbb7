#include <array>
#include <filesystem>

#include "base/sqlite.h"
#include "mirror/fixture_testing.h"
#include "mirror/store/presence_schema.h"

namespace lacuna::mirror {
namespace {

class PinsTest : public MirrorFixture {
 protected:
  PinsTest() {
    Fetches(file_);
    Pin("trip");
  }

  void Pin(const std::string& name) {
    const format::FileChunks chunks = file_.AllChunks(kTable);
    ASSERT_OK(mirror_->Pin(name, {&chunks, 1}, {}, {&record_, 1}));
  }
  void Spoil(const char* name, uint64_t offset) {
    Overwrite(options_.folder / name, offset, "rot");
  }

  void ExpectKept(size_t pins = 1) {
    ASSERT_EQ(mirror_->Pins().size(), pins);
    EXPECT_EQ(mirror_->Pins()[0].pinned.chunks, kChunks);
    EXPECT_EQ(mirror_->Pins()[0].records, std::vector{record_});
    Fetches(file_);
    Fetches(File(2));
    ASSERT_OK(mirror_->Evict({}));
    EXPECT_EQ(HeldChunks(), kChunks);
    EXPECT_EQ(Lacking(file_), 0);
  }

  const format::TestFile file_ = File(1);
  const PinRecord record_ = {.versions = {{{kTable, 3, Sha256("root")}}}};
};

TEST_F(PinsTest, OfTwoNamesThatDifferInCaseOnlyTheFirstToBeSavedIsAPin) {
  ASSERT_OK(mirror_->CheckPinName("eod"));
  ASSERT_OK(mirror_->CheckPinName("EOD"));
  Pin("eod");
  EXPECT_EQ(mirror_->Pin("EOD", {}, {}, {}).error().reason, Reason::kNameConflict);
  EXPECT_EQ(mirror_->Pins().size(), 2);
}

TEST_F(PinsTest, APinOutlastsTheLossOfTheDatabase) {
  mirror_.reset();
  std::filesystem::remove(options_.folder / "presence.db");
  Restart();
  EXPECT_EQ(HeldChunks(), 0);
  ExpectKept();
}

// No janitor runs here, so the move itself must have saved the copy.
TEST_F(PinsTest, APinOutlastsACrashThatLosesTheDatabaseRightAfterItsChunksMoved) {
  format::TestTable table;
  const format::Token token = table.Append(file_).token();
  ASSERT_OK(mirror_->PutRoot(table.roots.back()));
  const Digest top = *table.roots.back().tree.files;
  ASSERT_OK(mirror_->PutPages(kTable, table.pages.Load({&top, 1}).value()));
  const std::array metadata = {token.root, top};
  ASSERT_OK(mirror_->Flush(metadata));
  const format::FileChunks chunks = file_.AllChunks(kTable);
  const PinRecord record = {.versions = {{token}}};
  ASSERT_OK(mirror_->Pin("week", {&chunks, 1}, metadata, {&record, 1}));
  Restart();

  Fetches(format::MergeTestFiles(std::vector{file_, File(2)}));
  ASSERT_EQ(HeldChunks(), 2 * kChunks);
  const Path copy = options_.folder / "pinned";
  const std::string at_the_crash = disk_.ReadFile(copy).value();
  ASSERT_OK(mirror_->Evict({}));  // It frees the chunks' old places.
  mirror_.reset();
  ASSERT_OK(disk_.WriteFile(copy, at_the_crash));
  std::filesystem::remove(options_.folder / "presence.db");
  Restart();
  EXPECT_EQ(Lacking(file_), 0);
}

TEST_F(PinsTest, PinsFromBeforeAndAfterUnnoticedDamageOutlastItsRepair) {
  mirror_.reset();
  uint64_t page = 0;
  ASSERT_OK(Database::Open(disk_, options_.folder / "presence.db", kPresenceFormatVersion,
                           kPresenceSchema)
                .value()
                ->Query("SELECT rootpage FROM sqlite_schema WHERE name = 'places'",
                        [&](const SqlRow& row) { page = row.Uint(0); }));
  Spoil("presence.db", (page - 1) * 4096);
  Restart();
  Pin("after");
  ASSERT_EQ(mirror_->usage().database_rebuilds, 0);
  EXPECT_TRUE(mirror_->Verify().value().database_rebuilt);
  ExpectKept(2);
  Restart();
  ExpectKept(2);
}

TEST_F(PinsTest, EitherCopyRepairsTheOther) {
  for (const char* name : {"pins.a", "pins.b", "pins.a"}) {
    mirror_.reset();
    Spoil(name, 30);
    Restart();
    ExpectKept();
  }
}

TEST_F(PinsTest, WithBothCopiesDamagedTheMirrorOpensAndTakesNewPins) {
  mirror_.reset();
  Spoil("pins.a", 30);
  Spoil("pins.b", 30);
  Restart();
  EXPECT_TRUE(mirror_->Pins().empty());
  Pin("again");
  Restart();
  ExpectKept();
}

}  // namespace
}  // namespace lacuna::mirror
