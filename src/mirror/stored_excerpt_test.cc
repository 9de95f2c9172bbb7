// The excerpts of footers that the mirror keeps.
#include "base/sqlite.h"
#include "format/excerpt.h"
#include "mirror/fixture_testing.h"
#include "mirror/store/presence_schema.h"

namespace lacuna::mirror {
namespace {

constexpr const char* kDamageExcerpts = "UPDATE maps SET map = zeroblob(length(map)) WHERE key < 0";

class StoredExcerptTest : public MirrorFixture {
 protected:
  format::FooterPtr Excerpt(const std::vector<std::string>& columns) {
    return mirror_->GetExcerpt(kTable, file_.footer->id(), columns);
  }

  // Returns how many rows it changed.
  int64_t ChangeDatabase(std::string_view sql) {
    mirror_.reset();
    auto database = Database::Open(disk_, options_.folder / "presence.db", kPresenceFormatVersion,
                                   kPresenceSchema)
                        .value();
    LACUNA_CHECK(database->Run(sql).ok());
    const int64_t changes = database->Changes();
    database.reset();
    Restart();
    return changes;
  }

  void DamageFooter() { Overwrite(PathOf(file_), file_.footer->footer_offset() + 9, "damage"); }

  uint64_t FetchesByColumn(const format::TestFile& file, std::vector<uint32_t> chunks) {
    const Wish wish{&file, std::move(chunks), true};
    return RunQuery(*mirror_, kTable, {&wish, 1}).value().chunks;
  }

  Status Put(const format::TestFile& file, const std::vector<std::string>& columns) {
    const format::FooterPtr excerpt = format::CutExcerpt(file.footer, columns);
    LACUNA_TRY(mirror_->PutFooters(kTable, {&excerpt, 1}));
    return mirror_->Flush({&excerpt->id(), 1});
  }

  const format::TestFile file_ = File(1);
};

TEST_F(StoredExcerptTest, TheFooterIsReadOnlyForANewColumn) {
  ASSERT_EQ(Fetches(file_, {1, 5}), 2);
  ASSERT_NE(Excerpt({"c2", "absent"}), nullptr);
  Restart();
  DamageFooter();
  const format::FooterPtr excerpt = Excerpt({"c1", "c2", "absent"});
  ASSERT_NE(excerpt, nullptr);
  EXPECT_EQ(excerpt->chunk(5), file_.footer->chunk(5));
  EXPECT_EQ(mirror_->usage().damaged_files, 0);
  EXPECT_EQ(Excerpt({"c3"}), nullptr);
  EXPECT_EQ(mirror_->usage().damaged_files, 1);
  EXPECT_EQ(Fetches(file_, {1, 5}), 2);
}

TEST_F(StoredExcerptTest, OneThatIsAbsentOrDamagedIsCutAgainAndNothingIsLost) {
  ASSERT_EQ(Fetches(file_, {1, 6}), 2);
  for (const char* harm : {"DELETE FROM maps WHERE key < 0", kDamageExcerpts}) {
    ASSERT_EQ(ChangeDatabase(harm), 1);
    const format::FooterPtr excerpt = Excerpt({});
    ASSERT_NE(excerpt, nullptr);
    EXPECT_TRUE(format::CoversChunks(*excerpt, std::vector<uint32_t>{1, 6}));
    EXPECT_EQ(Fetches(file_, {1, 6}), 0);
  }
}

TEST_F(StoredExcerptTest, ItGoesWithItsFile) {
  ASSERT_EQ(Fetches(file_), kChunks);
  ASSERT_OK(mirror_->Evict({}));
  EXPECT_EQ(Excerpt({}), nullptr);
  EXPECT_EQ(ChangeDatabase("DELETE FROM maps"), 0);
}

TEST_F(StoredExcerptTest, ACompactionMovesChunksThatOnlyExcerptsName) {
  const std::vector<format::TestFile> inputs = {File(1), File(2)};
  const format::TestFile merged = format::MergeTestFiles(inputs);
  ASSERT_EQ(Fetches(inputs[0], {1, 5}), 2);
  ASSERT_OK(mirror_->PutFooters(kTable, {&merged.footer, 1}));
  Restart();
  const std::vector<std::string> columns = {"c1"};
  const auto excerpt = mirror_->GetExcerpt(kTable, merged.footer->id(), columns);
  auto admission = mirror_->Begin({{kTable, excerpt, {1, 5}}}).value();
  EXPECT_TRUE(admission->Wanted().empty());
  ASSERT_OK(admission->Commit());
  admission.reset();
  ASSERT_OK(mirror_->Tidy());
  EXPECT_EQ(mirror_->usage().carried.chunks, 2);
  EXPECT_EQ(HeldChunks(), 2);
}

TEST_F(StoredExcerptTest, AFileWithoutItsFooterGainsColumnsAndLosesNothing) {
  ASSERT_EQ(FetchesByColumn(file_, {1, 5}), 2);
  Restart();
  EXPECT_EQ(mirror_->GetFooter(kTable, file_.footer->id()), nullptr);
  EXPECT_FALSE(mirror_->HasFooter(kTable, file_.footer->id()));
  EXPECT_NE(Excerpt({"c1", "absent"}), nullptr);
  EXPECT_EQ(Excerpt({"c2"}), nullptr);
  ASSERT_OK(Put(file_, {"c2"}));
  ASSERT_OK(mirror_->PutFooters(kTable, {&file_.footer, 1}));  // As an origin of 0.1.2 sends it.
  ASSERT_NE(Excerpt({"c3"}), nullptr);
  ASSERT_OK(mirror_->Flush({&file_.footer->id(), 1}));
  Restart();
  EXPECT_NE(Excerpt({"c1", "c2", "c3"}), nullptr);
  EXPECT_EQ(mirror_->Verify().value().damaged_files, 0);
  EXPECT_EQ(FetchesByColumn(file_, {1, 5}), 0);
}

TEST_F(StoredExcerptTest, ItHasAFileOnlyWhileItHasAChunk) {
  ASSERT_OK(Put(file_, {"c1"}));
  Restart();
  ASSERT_NE(Excerpt({"c1"}), nullptr);
  EXPECT_EQ(mirror_->Verify().value().damaged_files, 0);
  EXPECT_FALSE(disk_.Stat(PathOf(file_)).ok());

  ASSERT_EQ(FetchesByColumn(file_, {1}), 1);
  Restart();
  ASSERT_EQ(FetchesByColumn(file_, {1}), 0);
  ASSERT_OK(mirror_->Pin("footer", {}, {&file_.footer->id(), 1}));
  ASSERT_OK(mirror_->Evict({}));
  EXPECT_FALSE(disk_.Stat(PathOf(file_)).ok());
  EXPECT_NE(Excerpt({"c1"}), nullptr);
  EXPECT_EQ(FetchesByColumn(file_, {1}), 1);
  EXPECT_EQ(mirror_->Verify().value().damaged_files, 0);
}

TEST_F(StoredExcerptTest, AFileWithOnlyAMarkIsRemovedAndItsExcerptStays) {
  ASSERT_EQ(FetchesByColumn(file_, {1}), 1);
  ASSERT_EQ(ChangeDatabase("UPDATE maps SET map = zeroblob(length(map)) WHERE key > 0"), 1);
  ASSERT_NE(Excerpt({"c1"}), nullptr);
  ASSERT_OK(mirror_->Tidy());
  EXPECT_FALSE(disk_.Stat(PathOf(file_)).ok());
  Restart();
  EXPECT_NE(Excerpt({"c1"}), nullptr);
  EXPECT_EQ(mirror_->usage().damaged_files, 0);
}

TEST_F(StoredExcerptTest, DamageToItsMarkCostsARefetch) {
  ASSERT_EQ(FetchesByColumn(file_, {1, 5}), 2);
  Overwrite(PathOf(file_), file_.bytes.size() - 20, "damage");
  EXPECT_EQ(mirror_->Verify().value().damaged_files, 1);
  EXPECT_EQ(FetchesByColumn(file_, {1, 5}), 2);
}

TEST_F(StoredExcerptTest, TheChunksOfADamagedOneWaitForTheWholeFooter) {
  ASSERT_EQ(FetchesByColumn(file_, {1, 6}), 2);
  ASSERT_EQ(ChangeDatabase(kDamageExcerpts), 1);
  EXPECT_EQ(Excerpt({}), nullptr);
  ASSERT_OK(mirror_->Tidy());
  EXPECT_TRUE(mirror_->NeedsWholeFooter(kTable, file_.footer->id()));
  ASSERT_OK(mirror_->PutFooters(kTable, {&file_.footer, 1}));
  ASSERT_OK(mirror_->Flush({&file_.footer->id(), 1}));
  Restart();
  EXPECT_FALSE(mirror_->NeedsWholeFooter(kTable, file_.footer->id()));
  EXPECT_EQ(FetchesByColumn(file_, {1, 6}), 0);
  EXPECT_EQ(mirror_->Verify().value().damaged_files, 0);
}

TEST_F(StoredExcerptTest, TheChunksOfADamagedOneGoWithAnEvictionOrANarrowerExcerpt) {
  for (const bool evicts : {true, false}) {
    ASSERT_OK(mirror_->Evict({}));
    ASSERT_EQ(FetchesByColumn(file_, {1, 6}), 2);
    ASSERT_EQ(ChangeDatabase(kDamageExcerpts), 1);
    ASSERT_OK(evicts ? mirror_->Evict({}).status() : Put(file_, {"c1"}));
    EXPECT_EQ(HeldChunks(), 0);
  }
}

TEST_F(StoredExcerptTest, ExcerptsThatFillTheBudgetMakeRoomForChunks) {
  SetBudget(4 * kFileBytes);
  for (uint64_t seed = 0; seed < 12; ++seed) {
    const auto many =
        format::MakeTestFile({.row_groups = 400, .rows_per_row_group = 1, .seed = seed});
    ASSERT_OK(Put(many, {"c1", "c2"}));
  }
  const std::vector<format::TestFile> files = {File(1), File(2)};
  const std::vector<Wish> wishes = {{&files[0]}, {&files[1]}};
  EXPECT_EQ(RunQuery(*mirror_, kTable, wishes).value().chunks, 2 * kChunks);
}

}  // namespace
}  // namespace lacuna::mirror
