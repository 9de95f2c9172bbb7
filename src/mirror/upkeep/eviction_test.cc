#include <future>
#include <latch>
#include <thread>

#include "mirror/fixture_testing.h"

namespace lacuna::mirror {
namespace {

using format::TestFile;

class EvictionTest : public MirrorFixture {
 protected:
  static constexpr int kBudgetFiles = 10;
  static constexpr uint64_t kBudget = kBudgetFiles * kFileBytes;

  EvictionTest() { SetBudget(kBudget); }

  // Reads new files once each.
  void Sweep(int files) {
    for (int i = 0; i < files; ++i) {
      ASSERT_EQ(Fetches(File(next_file_++)), kChunks);
      ASSERT_LE(FolderBytes(), kBudget);
    }
  }

  int next_file_ = 100;
};

TEST_F(EvictionTest, DefaultBudgetLeavesHalfOfTheFreeSpace) {
  options_.budget_bytes.reset();
  Restart();
  EXPECT_GT(mirror_->usage().budget_bytes, 0);
  EXPECT_LT(mirror_->usage().budget_bytes, disk_.Space(options_.folder)->free_bytes / 3 * 2);
}

TEST_F(EvictionTest, TheColdestOfTooManySmallFilesGoThoughTheBudgetHasRoom) {
  options_.files_max = 8;
  Restart();
  const TestFile hot = File(0);
  for (int use = 0; use < 3; ++use) Fetches(hot);
  for (uint64_t number = 1; number <= 24; ++number) {
    const auto row = static_cast<int64_t>(number);
    Fetches(format::MakeTestFile({.rows_per_row_group = 1, .first_row = 2 * row, .seed = number}));
    ASSERT_OK(mirror_->Tidy());
    EXPECT_LE(mirror_->usage().files, options_.files_max + 1);
  }
  EXPECT_GE(mirror_->usage().files, options_.files_max - 1);
  EXPECT_EQ(Lacking(hot), 0);
}

TEST_F(EvictionTest, ALoopThatIsAFifthOverTheBudgetKeepsMostOfItself) {
  std::vector<TestFile> days;
  days.reserve(12);
  for (int day = 0; day < 12; ++day) days.push_back(File(day));
  for (const int queries_a_day : {1, 3}) {
    ASSERT_OK(mirror_->Evict({}));
    uint64_t fetched = 0;
    for (int lap = 0; lap < 5; ++lap) {
      fetched = 0;
      for (const TestFile& day : days) {
        for (int query = 0; query < queries_a_day; ++query) fetched += Fetches(day);
      }
    }
    EXPECT_LE(fetched, 6 * kChunks) << queries_a_day;
  }
}

TEST_F(EvictionTest, AnEvictedChunkThatComesIntoUseAgainStays) {
  const TestFile old = File(0);
  Fetches(old);
  Sweep(2 * kBudgetFiles);
  uint64_t fetched = 0;
  for (int round = 0; round < 8; ++round) {
    fetched += Fetches(old);
    Sweep(3);
  }
  EXPECT_LE(fetched, 2 * kChunks);
}

TEST_F(EvictionTest, HotSetSurvivesASweepOfThreeBudgetsAndARestart) {
  const std::vector<TestFile> hot = {File(0), File(1), File(2), File(3)};
  for (int round = 0; round < 2; ++round) {
    for (const TestFile& file : hot) Fetches(file);
  }
  Restart();
  Sweep(3 * kBudgetFiles);
  for (const TestFile& file : hot) EXPECT_EQ(Fetches(file), 0);
  EXPECT_GT(FolderBytes(), kBudget / 4 * 3);
}

TEST_F(EvictionTest, SmallQueryThatRecursOutlastsLargeOnesThatShareChunks) {
  options_.cache_bytes = 0;  // So that an evicted file leaves memory.
  Restart();
  const TestFile small = File(0);
  for (int round = 0; round < 8; ++round) {
    const uint64_t fetched = Fetches(small, {0});
    EXPECT_TRUE(round < 4 || fetched == 0) << round;
    std::vector<TestFile> files(7);
    std::vector<Wish> wishes(files.size());
    for (size_t i = 0; i < files.size(); ++i) wishes[i].file = &(files[i] = File(next_file_++));
    for (int use = 0; use < 5; ++use) ASSERT_OK(RunQuery(*mirror_, kTable, wishes));
  }
}

TEST_F(EvictionTest, FullMirrorKeepsRoomReadyFromWhatWasUsedOnce) {
  const TestFile hot = File(0);
  for (int use = 0; use < 3; ++use) Fetches(hot);
  Sweep(kBudgetFiles - 3);
  ASSERT_OK(mirror_->Tidy());
  EXPECT_EQ(mirror_->usage().evicted.chunks, 0);
  Sweep(3);
  for (int round = 0; round < 5; ++round) {
    ASSERT_OK(mirror_->Tidy());
    EXPECT_EQ(Lacking(hot) + Lacking(File(next_file_ - 1)), 0);
    const uint64_t evicted = mirror_->usage().evicted.chunks;
    Sweep(1);
    EXPECT_EQ(mirror_->usage().evicted.chunks, evicted);
  }
}

TEST_F(EvictionTest, FetchingAheadOfASlidingWindowEvictsOnlyWhatHasLeftIt) {
  constexpr size_t kWindow = 4;
  std::vector<TestFile> files;
  for (int hour = 0; hour < 3 * kBudgetFiles; ++hour) {
    files.push_back(File(hour));
    const Wish newest{&files.back(), {}};
    // The first time that the mirror is full, it has no query's eviction to go by.
    if (const auto ahead = mirror_->Begin({newest.ToChunks(kTable)}, {}, {Purpose::kAhead});
        ahead.ok()) {
      ASSERT_OK(Supply(**ahead, {&newest, 1}));
      ASSERT_OK((*ahead)->Commit());
    }
    std::vector<Wish> window(std::min(kWindow, files.size()));
    for (size_t i = 0; i < window.size(); ++i) window[i].file = &files[files.size() - 1 - i];
    const uint64_t fetched = RunQuery(*mirror_, kTable, window).value().chunks;
    EXPECT_TRUE(hour <= kBudgetFiles || fetched == 0) << hour;
  }
}

TEST_F(EvictionTest, FootersThatAScanLookedUpDoNotOutlastNewerOnes) {
  const TestFile old = File(0);
  ASSERT_OK(mirror_->PutFooters(kTable, {&old.footer, 1}));
  for (int pass = 0; pass < 3; ++pass) {
    ASSERT_NE(mirror_->GetFooter(kTable, old.footer->id()), nullptr);
  }
  Sweep(2 * kBudgetFiles);
  EXPECT_EQ(mirror_->GetFooter(kTable, old.footer->id()), nullptr);
}

TEST_F(EvictionTest, NewHotSetDisplacesTheOld) {
  const auto read_set = [&](int first) {
    uint64_t fetched = 0;
    for (int i = first; i < first + 7; ++i) fetched += Fetches(File(i));
    return fetched;
  };
  for (int round = 0; round < 40; ++round) read_set(0);
  for (int round = 0; round < 16; ++round) read_set(10);
  EXPECT_EQ(read_set(10), 0);
}

TEST_F(EvictionTest, FillThatCannotFitEvictsNothing) {
  Sweep(3);
  std::vector<format::FileChunks> needed;
  needed.reserve(kBudgetFiles);
  for (int i = 0; i < kBudgetFiles; ++i) needed.push_back(File(i).AllChunks(kTable));
  const auto refused = mirror_->Begin(needed);
  EXPECT_EQ(refused.error().reason, Reason::kOverBudget);
  EXPECT_NE(refused.error().message.find("of ticks"), std::string::npos);
  EXPECT_EQ(HeldChunks(), 3 * kChunks);
  Sweep(1);
}

TEST_F(EvictionTest, LoweredBudgetIsMetWithoutAQuery) {
  Sweep(kBudgetFiles);
  SetBudget(kBudget / 2);
  ASSERT_OK(mirror_->Tidy());
  EXPECT_LE(FolderBytes(), kBudget / 2);
  EXPECT_GT(FolderBytes(), kBudget / 3);
}

TEST_F(EvictionTest, RunningQueryKeepsItsChunks) {
  const TestFile file = File(0);
  Fetches(file);
  const auto running = Begin(file).value();
  Sweep(2 * kBudgetFiles);
  ASSERT_OK(mirror_->Evict({}));
  EXPECT_EQ(HeldChunks(), kChunks);
  EXPECT_EQ(Fetches(file), 0);
}

TEST_F(EvictionTest, QueryThatIsAnsweredWhileFilesAreChosenKeepsItsChunks) {
  const TestFile read = File(0);
  const TestFile unread = File(1);
  const std::optional<std::set<Digest>> both = std::set{read.footer->id(), unread.footer->id()};
  for (const auto& chosen : {both, {}}) {
    Fetches(read);
    Fetches(unread);
    const AskLog::Since asked = mirror_->WatchAsks();
    EXPECT_EQ(Fetches(read), 0);
    const auto report = mirror_->Evict({.table = kTable, .files = chosen, .spared = &asked});
    EXPECT_EQ(report.value().evicted.chunks, kChunks);
    EXPECT_EQ(Lacking(read), 0);
    EXPECT_EQ(Lacking(unread), kChunks);
  }
}

TEST_F(EvictionTest, FillWaitsForRoomThatAnotherQueryHas) {
  options_.room_wait = std::chrono::seconds(60);
  Restart();
  auto spill = mirror_->Reserve(kBudget - (3 * kFileBytes / 2)).value();
  const std::jthread release([&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
    spill.reset();
  });
  EXPECT_EQ(Fetches(File(0)), kChunks);
}

TEST_F(EvictionTest, SpillCountsAgainstTheBudget) {
  Sweep(kBudgetFiles);
  const auto spill = mirror_->Reserve(kBudget / 2).value();
  EXPECT_LE(FolderBytes(), kBudget / 2);
  EXPECT_EQ(mirror_->Reserve(kBudget / 2).error().reason, Reason::kOverBudget);
}

TEST_F(EvictionTest, FootersAloneStayWithinTheBudget) {
  for (int i = 0; i < 400; ++i) {
    const TestFile file = format::MakeTestFile(
        {.row_groups = 8, .columns = 12, .rows_per_row_group = 1, .first_row = i});
    ASSERT_OK(mirror_->PutFooters(kTable, {&file.footer, 1}));
    ASSERT_LE(FolderBytes(), kBudget);
  }
}

TEST_F(EvictionTest, PinOutlastsRestartCompactionSweepAndEvict) {
  const std::vector<TestFile> inputs = {File(0), File(1)};
  const TestFile merged = format::MergeTestFiles(inputs);
  Fetches(inputs[0]);
  const format::FileChunks pinned = inputs[0].AllChunks(kTable);
  ASSERT_OK(mirror_->Pin("trip", {&pinned, 1}, {}));
  Restart();
  Fetches(merged);
  Sweep(3 * kBudgetFiles);
  ASSERT_OK(mirror_->Evict({}));
  EXPECT_EQ(HeldChunks(), kChunks);
  EXPECT_EQ(Fetches(inputs[0]), 0);
  EXPECT_EQ(mirror_->Pins().at(0).pinned.chunks, kChunks);

  EXPECT_NE(mirror_->Unpin("trap").error().message.find("'trip'"), std::string::npos);
  ASSERT_OK(mirror_->Unpin("trip"));
  ASSERT_OK(mirror_->Evict({}));
  EXPECT_TRUE(disk_.List(options_.folder / "mirror").value().empty());
}

TEST_F(EvictionTest, EvictKeepsPinnedMetadataAndOtherTables) {
  format::TestTable table;
  const TestFile file = File(0);
  const format::Token first = table.Append(file).token();
  const format::Token second = table.Append(File(1)).token();
  for (const format::Root& root : table.roots) ASSERT_OK(mirror_->PutRoot(root));
  ASSERT_OK(mirror_->Pin("root", {}, {&first.root, 1}));
  Fetches(File(2));
  const Wish other{&file, {}};
  ASSERT_OK(RunQuery(*mirror_, "other", {&other, 1}));
  const EvictReport report = mirror_->Evict({.table = kTable}).value();
  EXPECT_EQ(report.evicted.chunks, kChunks);
  EXPECT_GE(report.freed_bytes, kFileBytes);
  EXPECT_EQ(HeldChunks(), kChunks);
  EXPECT_NE(mirror_->GetRoot(kTable, first.root), nullptr);
  EXPECT_EQ(mirror_->GetRoot(kTable, second.root), nullptr);
}

TEST_F(EvictionTest, DeadChunksGoFirstHoweverHotAndCompactedOnesAreNotDead) {
  const std::vector<TestFile> files = {File(0), File(1), File(2), File(3)};
  format::TestTable table;
  TestVersions versions(table);
  table.Commit(files);
  mirror_->SetVersionSource(&versions);
  for (const TestFile& file : files) Fetches(file);
  for (int round = 0; round < 5; ++round) Fetches(files[3]);
  const TestFile merged = format::MergeTestFiles(std::span(files).first(2));
  table.Commit({&merged, 1}, {"f0.parquet", "f1.parquet", "f3.parquet"});

  for (int i = 10; mirror_->usage().evicted.chunks == 0; ++i) {
    const TestFile appended = File(i);
    table.Append(appended);
    Fetches(appended, {0, 1});
  }
  EXPECT_GT(Lacking(files[3]), 0);
  EXPECT_EQ(Lacking(merged) + Lacking(files[2]), 0);

  ASSERT_OK(mirror_->Evict({.dead_only = true}));
  EXPECT_FALSE(disk_.Stat(PathOf(files[3])).ok());
  EXPECT_EQ(Lacking(merged) + Lacking(files[2]), 0);
  mirror_->SetVersionSource(nullptr);
}

TEST_F(EvictionTest, AFillDoesNotWaitForOriginsToSayWhatIsDead) {
  class HeldBack final : public VersionSource {
   public:
    Result<format::Root> Newest(const std::string& table) override {
      let_go.wait();
      return versions.Newest(table);
    }
    Result<std::vector<format::PagePtr>> Pages(const std::string& table,
                                               std::span<const Digest> ids) override {
      return versions.Pages(table, ids);
    }
    Result<std::vector<format::FooterPtr>> Footers(const std::string& table,
                                                   std::span<const format::FileEntry> files,
                                                   std::span<const std::string> columns) override {
      return versions.Footers(table, files, columns);
    }

    format::TestTable history;
    TestVersions versions{history};
    std::latch let_go{1};
  } source;
  options_.survey_wait = std::chrono::milliseconds(10);
  Restart();
  source.history.Append(File(0));
  mirror_->SetVersionSource(&source);
  auto filled = std::async(std::launch::async, [&] {
    for (int i = 1; mirror_->usage().evicted.chunks < 3 * kChunks; ++i) Fetches(File(i));
  });
  EXPECT_EQ(filled.wait_for(std::chrono::seconds(60)), std::future_status::ready);
  source.let_go.count_down();
  filled.get();
  ASSERT_OK(mirror_->Evict({.dead_only = true}));
  EXPECT_EQ(HeldChunks(), 0);
  mirror_->SetVersionSource(nullptr);
}

TEST_F(EvictionTest, RollbackRevivesDeadChunks) {
  const std::vector<TestFile> files = {File(0), File(1)};
  format::TestTable table;
  TestVersions versions(table);
  table.Commit(files);
  mirror_->SetVersionSource(&versions);
  Fetches(files[0]);
  table.Commit({}, {"f0.parquet"});
  ASSERT_OK(mirror_->Evict({.keep_bytes = kBudget}));
  table.Append(files[0]);
  EXPECT_EQ(mirror_->Evict({.dead_only = true}).value().evicted.chunks, 0);
  mirror_->SetVersionSource(nullptr);
}

}  // namespace
}  // namespace lacuna::mirror
