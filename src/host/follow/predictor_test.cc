#include "host/follow/predictor.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "format/format_testing.h"

namespace lacuna::host::follow {
namespace {

using format::TestFile;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Not;

TestFile FileAt(int64_t first_row, uint64_t seed = 1) {
  return format::MakeTestFile(
      {.row_groups = 4, .rows_per_row_group = 10, .first_row = first_row, .seed = seed});
}

class PredictorTest : public ::testing::Test {
 protected:
  PredictorTest() {
    table_.Append(newest_);
    Start();
  }

  void Start() {
    const format::Root& root = table_.roots.back();
    const FindFooter footers = [this](const Digest& id) { return table_.files.at(id).footer; };
    predictor_.emplace(Predictor::Trust::kLearned, std::make_shared<const format::Root>(root),
                       format::NewestFiles(root.tree, table_.pages).value(), footers);
  }

  Predictor::Change CatchUp() {
    const format::Root& root = table_.roots.back();
    const TreeDiff diff =
        format::DiffTrees(predictor_->root()->tree, root.tree, table_.pages).value();
    return predictor_->Advance(std::make_shared<const format::Root>(root), diff, {});
  }

  // Returns the chunks of the new file that would be fetched ahead.
  std::vector<uint32_t> Append() {
    newest_ = FileAt(static_cast<int64_t>(table_.roots.size()) * 1000);
    table_.Append(newest_);
    const Predictor::Change change = CatchUp();
    if (change.publishes.empty()) return {};
    const Predictor::Publish& publish = change.publishes.front();
    return WantedChunks(publish.forecast, table_.roots.back(), publish.files.at(0),
                        *newest_.footer);
  }

  void Read(const TestFile& file, std::vector<uint32_t> chunks) {
    const ChunksRead read{file.footer->id(), std::move(chunks)};
    predictor_->Observe({&read, 1}, {});
  }

  format::TestTable table_;
  TestFile newest_ = FileAt(0);
  std::optional<Predictor> predictor_;
};

TEST_F(PredictorTest, ExpectsTheColumnThatIsReadOfEachPublish) {
  const std::vector<uint32_t> column = {1, 4, 7, 10};
  for (int publish = 0; publish < 2; ++publish) {
    Read(newest_, column);
    EXPECT_THAT(Append(), IsEmpty());
  }
  Read(newest_, {1, 2, 4, 5, 7, 8, 10, 11});
  EXPECT_EQ(Append(), column);
}

TEST_F(PredictorTest, GoesOnFromWhatItSavedAndRefusesAnyPartOfThat) {
  const std::vector<uint32_t> column = {1, 4, 7, 10};
  EXPECT_THAT(predictor_->Save(), IsEmpty());
  for (int publish = 0; publish < 3; ++publish) {
    Append();
    Read(newest_, column);
  }
  const std::string saved = predictor_->Save();
  Start();
  int accepted = 0;
  for (size_t size = 0; size < saved.size(); ++size) {
    if (!predictor_->Restore(saved.substr(0, size), table_.pages, {})) continue;
    ++accepted;
    EXPECT_THAT(predictor_->Expect({}), Not(IsEmpty()));
    Start();
  }
  EXPECT_EQ(accepted, 1);  // All but the rhythm, which is what release c472ea5 saved.
  EXPECT_THAT(predictor_->Expect({}), IsEmpty());
  ASSERT_TRUE(predictor_->Restore(saved, table_.pages, {}));
  EXPECT_EQ(predictor_->Save(), saved);
  EXPECT_EQ(Append(), column);
}

TEST_F(PredictorTest, ReadsOfOldDataAndOfPartsThatNoColumnExplainsAreNoHabit) {
  const TestFile first = newest_;
  for (uint32_t publish = 0; publish < 8; ++publish) {
    Read(first, {1, 4, 7, 10});
    Read(newest_, {(publish % 4 * 3) + 2});
    EXPECT_THAT(Append(), IsEmpty());
  }
}

TEST_F(PredictorTest, AllIsFetchedIfNoColumnExplainsTheHalfThatIsRead) {
  for (uint32_t publish = 0; publish < 8; ++publish) {
    Append();
    const uint32_t first = (publish % 2 * 3) + 2;
    Read(newest_, {first, first + 6});
  }
  EXPECT_THAT(Append(), ElementsAre(2, 5, 8, 11));
}

TEST_F(PredictorTest, CompactionIsNoPublishAndOnlyRowsWithinReachAreHot) {
  std::vector<TestFile> files;
  for (int publish = 0; publish < 12; ++publish) {
    Append();
    files.push_back(newest_);
    Read(newest_, {1, 4, 7, 10});
  }
  const TestFile merged = format::MergeTestFiles(std::span(files).last(2));
  table_.Commit({&merged, 1}, {"f11.parquet", "f12.parquet"});
  const Predictor::Change change = CatchUp();
  EXPECT_THAT(change.publishes, IsEmpty());
  EXPECT_EQ(change.rewritten.size(), 1);
  EXPECT_TRUE(predictor_->IsHot(files[11].footer->id(), {"c1"}, 1));
  EXPECT_FALSE(predictor_->IsHot(files[10].footer->id(), {"c1"}, 5));
  EXPECT_FALSE(predictor_->IsHot(files[10].footer->id(), {"c2"}, 1));
  EXPECT_TRUE(predictor_->IsHot(files[10].footer->id(), {"c2"}, 2));
  EXPECT_THAT(Append(), ElementsAre(1, 4, 7, 10));
}

TEST(TreeDiffTest, OpensOnlyThePagesThatDifferInTreesOfAnyHeight) {
  format::TestTable table;
  const format::Root small = table.Append(FileAt(0));
  std::vector<TestFile> files;
  for (int64_t i = 1; i <= 2000; ++i) files.push_back(FileAt(i * 1000));
  const format::Root large = table.Commit(files);
  const TestFile last = FileAt(9'000'000);
  const format::Root changed = table.Commit({&last, 1}, {"f700.parquet"});
  EXPECT_EQ(DiffTrees(small.tree, large.tree, table.pages).value().added.size(), 2000);

  table.pages.pages_loaded = 0;
  const TreeDiff diff = format::DiffTrees(large.tree, changed.tree, table.pages).value();
  ASSERT_EQ(diff.added.size(), 1);
  ASSERT_EQ(diff.removed.size(), 1);
  EXPECT_EQ(diff.added[0].id, last.footer->id());
  EXPECT_EQ(diff.removed[0].name, "f700.parquet");
  EXPECT_LT(table.pages.pages_loaded, 16);
  EXPECT_EQ(NewestFiles(changed.tree, table.pages).value(), diff.added);
}

}  // namespace
}  // namespace lacuna::host::follow
