#include <sys/resource.h>

#include <atomic>
#include <filesystem>
#include <random>
#include <thread>

#include "mirror/fixture_testing.h"

namespace lacuna::mirror {
namespace {

using format::TestFile;
using FillTest = MirrorFixture;
using MetadataTest = MirrorFixture;
using CarryTest = MirrorFixture;

TEST_F(FillTest, HeldChunksSurviveARestart) {
  const TestFile file = File(0);
  EXPECT_EQ(Fetches(file, {1, 5}), 2);
  EXPECT_EQ(Fetches(file, {1, 2, 5}), 1);
  Restart();
  EXPECT_EQ(HeldChunks(), 3);
  EXPECT_EQ(Fetches(file, {1, 2, 5}), 0);
  const std::vector<FilePresence> presence = mirror_->Presence(kTable).value();
  ASSERT_EQ(presence.size(), 1);
  EXPECT_EQ(presence[0].map,
            std::vector<bool>({false, true, true, false, false, true, false, false}));
  EXPECT_EQ(mirror_->Tables().value().at(0).held.chunks, 3);
}

TEST_F(FillTest, SparseFileHasTheSourcesLayoutAndIsPrivate) {
  const TestFile file = File(0);
  Fetches(file, {2});
  std::string expected(file.bytes.size(), '\0');
  const format::ByteRange chunk = file.footer->chunk_range(2);
  expected.replace(chunk.offset, chunk.length, file.ChunkBytes(2));
  expected.replace(file.footer->footer_offset(), std::string::npos, file.footer->bytes());
  EXPECT_TRUE(disk_.ReadFile(PathOf(file)).value() == expected);
  EXPECT_LT(SparseBytes(), 2 * kChunkBytes);
  EXPECT_EQ(std::filesystem::status(PathOf(file).parent_path()).permissions(),
            std::filesystem::perms::owner_all);
}

TEST_F(FillTest, IncompleteFillSetsNoBitAndItsBytesSpareARetry) {
  const TestFile file = File(0);
  {
    const auto admission = Begin(file).value();
    ASSERT_OK(admission->Write(file.Verified(0)));
    std::string bytes(file.ChunkBytes(1).size(), '\0');
    EXPECT_EQ(admission->Read(kTable, *file.footer, 1, bytes).error().reason, Reason::kChunkAbsent);
    EXPECT_EQ(admission->Commit().error().reason, Reason::kFillIncomplete);
  }
  ASSERT_OK(mirror_->Tidy());
  EXPECT_EQ(HeldChunks(), 0);
  EXPECT_EQ(Lacking(file), kChunks);
  EXPECT_EQ(Fetches(file), kChunks - 1);
  EXPECT_EQ(HeldChunks(), kChunks);
}

TEST_F(FillTest, BytesOfARefusedFillAreReclaimed) {
  options_.leftover_wait = {};
  Restart();
  const TestFile file = File(0);
  Fetches(file, {0});
  const uint64_t before = SparseBytes();
  {
    const auto admission = Begin(file).value();
    const Wish wish{&file, {}};
    ASSERT_OK(Supply(*admission, {&wish, 1}));
    ASSERT_OK(mirror_->Tidy());
    EXPECT_GT(SparseBytes(), kFileBytes);
  }
  ASSERT_OK(mirror_->Tidy());
  EXPECT_EQ(SparseBytes(), before);
  EXPECT_EQ(Fetches(file, {0}), 0);
}

TEST_F(FillTest, OneWriteServesEveryAdmissionAndPeers) {
  const TestFile file = File(0);
  const auto first = mirror_->Begin({{kTable, file.footer, {3}}}).value();
  const auto second = mirror_->Begin({{kTable, file.footer, {3}}}).value();
  const Digest hash = file.footer->chunk(3).sha256;
  EXPECT_EQ(first->Write(file.Verified(4)).error().reason, Reason::kChunkNotAdmitted);
  ASSERT_OK(mirror_->Write(kTable, file.Verified(3)));
  EXPECT_TRUE(second->Wanted().empty());
  EXPECT_EQ(mirror_->ReadByHash(kTable, hash, file.footer->id(), 3).value(), file.ChunkBytes(3));
  ASSERT_OK(second->Commit());
  ASSERT_OK(first->Commit());
  EXPECT_EQ(HeldChunks(), 1);
  EXPECT_EQ(mirror_->ReadByHash(kTable, hash).value(), file.ChunkBytes(3));
  EXPECT_TRUE(mirror_->HasByHash(kTable, {&hash, 1}).at(0));
}

TEST_F(FillTest, PeersGetNothingOfAnotherTable) {
  const TestFile file = File(0);
  Fetches(file);
  const Digest hash = file.footer->chunk(3).sha256;
  EXPECT_EQ(mirror_->ReadByHash("other", hash, file.footer->id(), 3).error().code, Code::kNotFound);
  EXPECT_FALSE(mirror_->HasByHash("other", {&hash, 1}).at(0));
  EXPECT_EQ(mirror_->GetFooter("other", file.footer->id()), nullptr);
  EXPECT_EQ(mirror_->Begin({file.AllChunks("../other")}).error().code, Code::kInvalid);
}

TEST_F(FillTest, SelfJoinNamesAFileTwice) {
  const TestFile file = File(0);
  const std::vector<Wish> wishes = {{&file, {0, 1}}, {&file, {1, 2}}};
  EXPECT_EQ(RunQuery(*mirror_, kTable, wishes).value().chunks, 3);
}

TEST_F(FillTest, SecondOpenerIsRefused) {
  EXPECT_EQ(Mirror::Open(disk_, options_).error().reason, Reason::kFolderInUse);
}

TEST_F(FillTest, FiveThousandFilesNeedFewDescriptors) {
  std::vector<TestFile> files;
  std::vector<Wish> wishes;
  files.reserve(5000);
  for (int64_t i = 0; i < 5000; ++i) {
    files.push_back(format::MakeTestFile(
        {.row_groups = 1, .columns = 1, .rows_per_row_group = 4, .first_row = i * 4}));
    wishes.push_back({&files.back(), {}});
  }
  rlimit usual{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &usual), 0);
  const rlimit few{.rlim_cur = 128, .rlim_max = usual.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &few), 0);
  const Result<ChunkCount> fetched = RunQuery(*mirror_, kTable, wishes);
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &usual), 0);
  ASSERT_OK(fetched);
  EXPECT_EQ(HeldChunks(), 5000);
}

TEST_F(FillTest, ConcurrentQueriesEvictionsAndCompactionsStayCorrect) {
  options_.tidy_interval = std::chrono::milliseconds(3);
  options_.leftover_wait = {};
  options_.room_wait = std::chrono::seconds(30);
  options_.cache_bytes = 16'000;
  options_.descriptors_max = 3;
  SetBudget(6 * kFileBytes);
  std::vector<TestFile> files;
  files.reserve(15);
  for (int i = 0; i < 10; ++i) files.push_back(File(i));
  for (size_t i = 0; i < 10; i += 2) {
    files.push_back(format::MergeTestFiles(std::span(files).subspan(i, 2)));
  }
  const auto query = [&](uint32_t seed) {
    std::mt19937 random(seed);
    for (int round = 0; round < 120; ++round) {
      Wish wish{&files[random() % files.size()], {}};
      for (uint32_t index = 0; index < wish.file->footer->chunk_count(); ++index) {
        if (random() % 3 == 0) wish.chunks.push_back(index);
      }
      EXPECT_OK(RunQuery(*mirror_, kTable, {&wish, 1}));
      if (round % 40 == 10) {
        EXPECT_OK(mirror_->Evict({}));
      }
      if (round % 40 == 30) {
        EXPECT_OK(mirror_->Verify());
      }
    }
  };
  {
    std::vector<std::jthread> threads;
    threads.reserve(6);
    for (uint32_t seed = 0; seed < 6; ++seed) threads.emplace_back(query, seed);
  }
  ASSERT_OK(mirror_->Verify());
  EXPECT_EQ(mirror_->usage().damaged_chunks + mirror_->usage().damaged_files, 0);
  EXPECT_LE(FolderBytes(), 6 * kFileBytes);
}

TEST_F(MetadataTest, FlushedMetadataAnswersANumberAfterARestart) {
  format::TestTable table;
  const TestFile file = File(0);
  const format::Root root = table.Append(file);
  const format::Token token = root.token();
  const format::PagePtr page = table.pages.pages.at(root.tree.files.value_or(Digest()));
  EXPECT_EQ(mirror_->GetRoot(kTable, token.root), nullptr);
  ASSERT_OK(mirror_->PutRoot(root));
  ASSERT_OK(mirror_->PutPages(kTable, {&page, 1}));
  ASSERT_OK(mirror_->PutFooters(kTable, {&file.footer, 1}));
  EXPECT_EQ(mirror_->Recall(kTable, 1), token);
  ASSERT_OK(mirror_->Flush(std::vector{token.root, page->id(), file.footer->id()}));
  Restart();
  EXPECT_EQ(mirror_->Recall(kTable, 1), token);
  EXPECT_EQ(mirror_->Recall(kTable, 2), std::nullopt);
  EXPECT_EQ(*mirror_->GetRoot(kTable, token.root), root);
  EXPECT_EQ(mirror_->GetPage(kTable, page->id())->bytes(), page->bytes());
  EXPECT_EQ(mirror_->GetFooter(kTable, file.footer->id())->bytes(), file.footer->bytes());
  EXPECT_EQ(mirror_->GetPage("other", page->id()), nullptr);
  ASSERT_OK(mirror_->ForgetNumbers(kTable));
  EXPECT_EQ(mirror_->Recall(kTable, 1), std::nullopt);
  ASSERT_OK(mirror_->PutRoot(root));
  EXPECT_EQ(mirror_->Recall(kTable, 1), token);
}

TEST_F(MetadataTest, ParsedFootersLeaveMemory) {
  options_.cache_bytes = 20'000;
  Restart();
  std::weak_ptr<const format::Footer> first;
  Digest first_id;
  for (int i = 0; i < 30; ++i) {
    const TestFile file = File(i);
    ASSERT_OK(mirror_->PutFooters(kTable, {&file.footer, 1}));
    if (i == 0) std::tie(first, first_id) = std::tuple(file.footer, file.footer->id());
  }
  EXPECT_TRUE(first.expired());
  EXPECT_NE(mirror_->GetFooter(kTable, first_id), nullptr);
}

TEST_F(MetadataTest, WhatOnlyOldVersionsUsedLeavesMemoryAndStaysHeld) {
  const TestFile old = File(0);
  format::Root root = format::TestTable().Append(old);
  const auto hold = [&](const std::string& table, int64_t number) {
    const TestFile file = File(number);
    const Wish wish{&file, {}};
    EXPECT_OK(RunQuery(*mirror_, table, {&wish, 1}));
    return std::pair(file.footer->id(), std::weak_ptr(file.footer));
  };
  const auto [unused_id, unused] = hold(kTable, 0);
  const auto [used_id, used] = hold(kTable, 1);
  const auto [other_id, of_another_table] = hold("other", 2);
  const format::Token first = root.token();
  ASSERT_OK(mirror_->PutRoot(root));
  const std::weak_ptr first_root = mirror_->GetRoot(kTable, first.root);

  for (int version = 0; version < 130; ++version) {
    root.parent = root.token().root;
    ++root.number;
    ASSERT_OK(mirror_->PutRoot(root));
    ASSERT_NE(mirror_->GetFooter(kTable, used_id), nullptr);
    ASSERT_OK(mirror_->Tidy());
  }
  EXPECT_TRUE(unused.expired());
  EXPECT_TRUE(first_root.expired());
  EXPECT_FALSE(used.expired());
  EXPECT_FALSE(of_another_table.expired());
  EXPECT_EQ(Fetches(old), 0);
  EXPECT_EQ(mirror_->Recall(kTable, 1), first);
}

TEST_F(CarryTest, CompactionCostsNoFetchAndNoSecondCopy) {
  const std::vector<TestFile> inputs = {File(0), File(1)};
  const TestFile merged = format::MergeTestFiles(inputs);
  for (const TestFile& input : inputs) Fetches(input);
  const uint64_t before = SparseBytes();
  Restart();
  EXPECT_EQ(Lacking(merged), 0);
  EXPECT_EQ(Fetches(merged), 0);
  ASSERT_OK(mirror_->Tidy());
  EXPECT_EQ(mirror_->usage().carried.chunks, 2 * kChunks);
  EXPECT_EQ(HeldChunks(), 2 * kChunks);
  EXPECT_LT(SparseBytes(), before + kChunkBytes);
}

TEST_F(CarryTest, LargeCarryWaitsUntilTheQueryHasEnded) {
  options_.carry_first_bytes_max = kChunkBytes;
  Restart();
  const std::vector<format::TestFile> inputs = {File(10), File(11)};
  const format::TestFile output = format::MergeTestFiles(inputs);
  for (const format::TestFile& input : inputs) Fetches(input);
  const uint64_t held = HeldChunks();
  EXPECT_EQ(Fetches(output), 0);
  EXPECT_EQ(mirror_->usage().carried.chunks, 0);
  const std::optional<Location> place =
      Begin(output).value()->Borrowed(kTable, *output.footer, kChunks + 1);
  ASSERT_TRUE(place);
  EXPECT_EQ(place->file_name, PathOf(inputs[1]).filename());
  EXPECT_EQ(place->offset, inputs[1].footer->chunk_range(1).offset);
  ASSERT_OK(mirror_->Tidy());
  const format::FileChunks all = output.AllChunks(kTable);
  EXPECT_EQ(mirror_->Examine({&all, 1}).held.chunks, 2 * kChunks);
  EXPECT_EQ(HeldChunks(), held);
}

TEST_F(CarryTest, AnyCopySuppliesAnyVersionWithoutMovingToAndFro) {
  const std::vector<TestFile> inputs = {File(0), File(1)};
  const TestFile merged = format::MergeTestFiles(inputs);
  for (const TestFile& input : inputs) Fetches(input);
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(Fetches(merged), 0);
    EXPECT_EQ(Fetches(inputs[0]), 0);
  }
  EXPECT_EQ(mirror_->usage().carried.chunks, 2 * kChunks);
  // As after a rollback.
  EXPECT_EQ(Fetches(inputs[0]), 0);
  ASSERT_OK(mirror_->Tidy());
  EXPECT_EQ(mirror_->usage().carried.chunks, 3 * kChunks);
  EXPECT_EQ(HeldChunks(), 2 * kChunks);
}

TEST_F(CarryTest, ChunksEqualByChanceAreBothKept) {
  const TestFile first = format::MakeTestFile({.seed = 1});
  const TestFile second = format::MakeTestFile({.seed = 2});
  Fetches(first);
  EXPECT_EQ(Fetches(second), 4);
  EXPECT_EQ(HeldChunks(), 12);
}

TEST_F(CarryTest, FullBudgetReadsTheOldCopyAndEvictsNothing) {
  const std::vector<TestFile> inputs = {File(0), File(1), File(2), File(3)};
  const TestFile merged = format::MergeTestFiles(inputs);
  SetBudget(6 * kFileBytes);
  for (const TestFile& input : inputs) Fetches(input);
  for (int round = 0; round < 6; ++round) {
    EXPECT_EQ(Fetches(merged), 0);
    EXPECT_LE(FolderBytes(), 6 * kFileBytes);
    ASSERT_OK(mirror_->Tidy());
  }
  EXPECT_EQ(mirror_->usage().evicted.chunks, 0);
  EXPECT_EQ(mirror_->usage().carried.chunks, 4 * kChunks);
}

TEST_F(CarryTest, DamagedOldCopyIsFetched) {
  const std::vector<TestFile> inputs = {File(0), File(1)};
  for (const TestFile& input : inputs) Fetches(input);
  Overwrite(PathOf(inputs[0]), inputs[0].footer->chunk_range(2).offset + 99, "rot");
  EXPECT_EQ(Fetches(format::MergeTestFiles(inputs)), 1);
}

TEST_F(CarryTest, ListsWhatIsHeldByTheRangeOfItsHash) {
  const TestFile file = format::MakeTestFile({.row_groups = 100, .columns = 6});
  Fetches(file);
  constexpr uint64_t kThird = UINT64_MAX / 3;
  for (const uint64_t first : {uint64_t{0}, kThird, 2 * kThird}) {
    std::set<uint64_t> expected = {file.footer->id().Prefix()};
    for (uint32_t i = 0; i < 600; ++i) expected.insert(file.footer->chunk(i).sha256.Prefix());
    std::erase_if(expected, [&](uint64_t prefix) { return prefix - first > kThird; });
    std::set<uint64_t> listed;
    mirror_->ListHeld(first, first + kThird, 10, [&](const HeldPrefixes& some) {
      listed.insert(some.at(kTable).begin(), some.at(kTable).end());
      return true;
    });
    EXPECT_EQ(listed, expected);
  }
}

TEST_F(CarryTest, HashesFollowCommitsAndEvictionsBeforeTheyAreIndexed) {
  const std::vector<TestFile> files = {File(0), File(1)};
  const Digest hash = files[0].footer->chunk(0).sha256;
  const auto has = [&]() -> bool { return mirror_->HasByHash(kTable, {&hash, 1}).front(); };
  SetBudget(4 * kFileBytes);
  for (const TestFile& file : files) Fetches(file);
  EXPECT_TRUE(has());
  Restart();
  EXPECT_TRUE(has());
  ASSERT_OK(mirror_->Tidy());
  EXPECT_TRUE(has());
  const auto rest = mirror_->Begin({{kTable, files[0].footer, {1}}}).value();
  for (int i = 2; i < 6; ++i) Fetches(File(i));
  EXPECT_FALSE(has());
}

}  // namespace
}  // namespace lacuna::mirror
