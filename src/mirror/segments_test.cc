// Small files that share segments.
#include <array>
#include <filesystem>
#include <thread>

#include "base/sqlite.h"
#include "mirror/fixture_testing.h"
#include "mirror/store/presence_schema.h"

namespace lacuna::mirror {
namespace {

using format::TestFile;

class SegmentsTest : public MirrorFixture {
 protected:
  SegmentsTest() {
    options_.own_small_files_max = 0;
    Restart();
  }

  std::vector<Path> Entries() const {
    std::vector<Path> entries;
    for (const auto& entry : std::filesystem::directory_iterator(options_.folder / "mirror"))
      entries.push_back(entry.path());
    return entries;
  }
  bool DiskHas(const TestFile& file, uint32_t index) {
    return std::ranges::any_of(Entries(), [&](const Path& entry) {
      return disk_.ReadFile(entry).value().find(file.ChunkBytes(index)) != std::string::npos;
    });
  }
  Location StartOf(const TestFile& file) {
    return Begin(file).value()->InSegment(kTable, *file.footer).value_or(Location());
  }
  // The folder stays as it is now, with whatever is unsynced or unheld.
  void Kill(std::unique_ptr<Admission> running = nullptr) {
    const Path copy = scratch_.path() / std::format("copy-{}", ++kills_);
    std::filesystem::copy(options_.folder, copy, std::filesystem::copy_options::recursive);
    running.reset();
    options_.folder = copy;
    Restart();
  }
  void ChangeDatabase(const char* sql) {
    mirror_.reset();
    ASSERT_OK(Database::Open(disk_, options_.folder / "presence.db", kPresenceFormatWithSegments,
                             kPresenceSchema)
                  .value()
                  ->Run(sql));
    Restart();
  }
  void PinVersionOf(const TestFile& file) {
    format::TestTable table;
    const format::Token token = table.Append(file).token();
    const Digest top = table.roots.back().tree.files.value_or(Digest());
    ASSERT_OK(mirror_->PutRoot(table.roots.back()));
    ASSERT_OK(mirror_->PutPages(kTable, table.pages.Load({&top, 1}).value()));
    const std::array metadata = {token.root, top};
    ASSERT_OK(mirror_->Flush(metadata));
    const format::FileChunks chunks = file.AllChunks(kTable);
    const PinRecord record = {.versions = {{token}}};
    ASSERT_OK(mirror_->Pin("week", {&chunks, 1}, metadata, {&record, 1}));
  }

  const std::array<TestFile, 3> files_ = {File(0), File(1), File(2)};
  int kills_ = 0;
};

TEST_F(SegmentsTest, SmallFilesShareOneFileAndLieAtTheirSourceOffsetsInIt) {
  for (const TestFile& file : files_) ASSERT_EQ(Fetches(file), kChunks);
  Restart();
  ASSERT_EQ(Entries().size(), 1);
  const std::string segment = disk_.ReadFile(Entries()[0]).value();
  for (const TestFile& file : files_) {
    EXPECT_EQ(Fetches(file), 0);
    const Location start = StartOf(file);
    EXPECT_EQ(start.file_name, Entries()[0].filename());
    const format::Chunk chunk = file.footer->chunk(3);
    EXPECT_TRUE(segment.substr(start.offset + chunk.offset, chunk.length) == file.ChunkBytes(3));
    EXPECT_TRUE(mirror_->ReadByHash(kTable, chunk.sha256).value() == file.ChunkBytes(3));
    EXPECT_EQ(mirror_->GetFooter(kTable, file.footer->id())->bytes(), file.footer->bytes());
  }
}

TEST_F(SegmentsTest, LargeFilesAndATablesFirstSmallOnesHaveFilesOfTheirOwn) {
  options_.own_small_files_max = 2;
  Restart();
  const TestFile large = format::MakeTestFile({.rows_per_row_group = 30'000, .seed = 9});
  Fetches(large);
  for (const TestFile& file : files_) Fetches(file);
  for (const TestFile* file : {&large, &files_[0], &files_[1]})
    EXPECT_OK(disk_.Stat(PathOf(*file)));
  EXPECT_FALSE(disk_.Stat(PathOf(files_[2])).ok());
  EXPECT_EQ(Entries().size(), 4);
}

TEST_F(SegmentsTest, AnEvictedFileLeavesNoByteAndTheLastTakesTheSegmentAlong) {
  for (const TestFile& file : files_) Fetches(file);
  Restart();
  const uint64_t before = SparseBytes();
  ASSERT_OK(mirror_->Evict({.table = kTable, .files = std::set{files_[1].footer->id()}}));
  for (uint32_t index = 0; index < kChunks; ++index) EXPECT_FALSE(DiskHas(files_[1], index));
  EXPECT_LE(SparseBytes(), before - kFileBytes);
  EXPECT_EQ(Fetches(files_[0]) + Fetches(files_[2]), 0);
  ASSERT_OK(mirror_->Evict({}));
  EXPECT_TRUE(Entries().empty());
  EXPECT_EQ(Fetches(files_[1]), kChunks);
}

TEST_F(SegmentsTest, TheBudgetHolds) {
  constexpr uint64_t kBudget = 10 * kFileBytes;
  SetBudget(kBudget);
  for (int number = 0; number < 40; ++number) {
    ASSERT_EQ(Fetches(File(number), {0, 2, 3, 7}), 4);
    ASSERT_LE(FolderBytes(), kBudget);
  }
  EXPECT_GT(FolderBytes(), kBudget / 4 * 3);
}

TEST_F(SegmentsTest, WhatAKilledFillWroteIsNotHeldAndIsFreed) {
  Fetches(files_[0], {0});
  Fetches(files_[1], {0});
  const std::array wishes = {Wish{&files_[0]}, Wish{&files_[2]}};
  auto fill = mirror_->Begin({wishes[0].ToChunks(kTable), wishes[1].ToChunks(kTable)}).value();
  ASSERT_OK(Supply(*fill, wishes));
  Kill(std::move(fill));
  ASSERT_TRUE(DiskHas(files_[0], 4) && DiskHas(files_[2], 4));
  EXPECT_EQ(HeldChunks(), 2);
  ASSERT_OK(mirror_->Tidy());
  EXPECT_FALSE(DiskHas(files_[0], 4) || DiskHas(files_[2], 4));
  EXPECT_EQ(Fetches(files_[0], {0}) + Fetches(files_[1], {0}), 0);
}

TEST_F(SegmentsTest, VerifyFindsDamageAndSparesTheNeighbours) {
  for (const TestFile& file : files_) Fetches(file);
  const Location start = StartOf(files_[1]);
  Overwrite(Entries()[0], start.offset + files_[1].footer->chunk(2).offset + 100, "rot");
  Overwrite(Entries()[0], StartOf(files_[2]).offset + files_[2].bytes.size() - 20, "rot");
  const VerifyReport report = mirror_->Verify().value();
  EXPECT_EQ(report.damaged_chunks, 1 + kChunks);
  EXPECT_EQ(report.damaged_files, 1);
  EXPECT_EQ(Fetches(files_[0]), 0);
  EXPECT_EQ(Fetches(files_[1]), 1);
  EXPECT_EQ(Fetches(files_[2]), kChunks);
  EXPECT_EQ(mirror_->Verify()->damaged_chunks, 0);
}

TEST_F(SegmentsTest, ASegmentThatIsDeletedOrCutShortCostsOnlyFetches) {
  for (const bool deletes : {true, false}) {
    ASSERT_OK(mirror_->Evict({}));
    Fetches(files_[0]);
    if (deletes) {
      std::filesystem::remove(Entries()[0]);
    } else {
      std::filesystem::resize_file(Entries()[0], 100);
    }
    EXPECT_EQ(Fetches(files_[1]), kChunks);
    Restart();
    EXPECT_EQ(Fetches(files_[1]), 0);
    EXPECT_EQ(Fetches(files_[0]), kChunks);
  }
}

TEST_F(SegmentsTest, AFileWithAnothersWindowIsDroppedWithoutHarmToThatOne) {
  Fetches(files_[0]);
  Fetches(files_[1], {0});
  ChangeDatabase("UPDATE maps SET heat = (SELECT heat FROM maps WHERE key = -1) WHERE key = -2");
  EXPECT_EQ(Fetches(files_[1]), kChunks);
  EXPECT_EQ(Fetches(files_[0]), 0);
}

TEST_F(SegmentsTest, APinOutlastsEvictionAndTheLossOfTheDatabaseOrOfAWindow) {
  for (const TestFile& file : files_) Fetches(file);
  PinVersionOf(files_[1]);
  ChangeDatabase("UPDATE maps SET heat = x'0102' WHERE key = -2");
  EXPECT_EQ(Fetches(files_[1]), 0);
  mirror_.reset();
  std::filesystem::remove(options_.folder / "presence.db");
  Restart();
  ASSERT_OK(mirror_->Tidy());
  EXPECT_EQ(HeldChunks(), kChunks);
  EXPECT_FALSE(DiskHas(files_[0], 0) || DiskHas(files_[2], 0));
  EXPECT_EQ(Fetches(files_[0]), kChunks);
  ASSERT_OK(mirror_->Evict({}));
  EXPECT_EQ(Fetches(files_[1]), 0);
  EXPECT_EQ(mirror_->Verify()->damaged_chunks, 0);
}

TEST_F(SegmentsTest, ACompactionCarriesChunksOutOfASegment) {
  for (const TestFile& file : files_) Fetches(file);
  const TestFile merged = format::MergeTestFiles(files_);
  EXPECT_EQ(Fetches(merged), 0);
  ASSERT_OK(mirror_->Tidy());
  EXPECT_EQ(HeldChunks(), 3 * kChunks);
  EXPECT_LT(SparseBytes(), 4 * kFileBytes);
}

TEST_F(SegmentsTest, TheFormatRisesWithTheFirstWindowSoThatEarlierReleasesRefuseIt) {
  const auto opens_as_earlier = [&] {
    mirror_.reset();
    const bool opened = Database::Open(disk_, options_.folder / "presence.db",
                                       kPresenceFormatVersion, kPresenceSchema)
                            .ok();
    Restart();
    return opened;
  };
  EXPECT_TRUE(opens_as_earlier());
  Fetches(files_[0]);
  EXPECT_FALSE(opens_as_earlier());
  EXPECT_EQ(Fetches(files_[0]), 0);
}

TEST_F(SegmentsTest, FillsEvictionsAndVerifyRunSideBySide) {
  options_.cache_bytes = 0;
  Restart();
  {
    std::vector<std::jthread> threads;
    threads.reserve(files_.size());
    for (const TestFile& file : files_) {
      threads.emplace_back([&] {
        for (uint32_t round = 0; round < 60; ++round) Fetches(file, {round % kChunks});
      });
    }
    for (int round = 0; round < 30; ++round) {
      EXPECT_OK(mirror_->Evict({}));
      EXPECT_OK(mirror_->Verify());
    }
  }
  EXPECT_OK(mirror_->Verify());
  EXPECT_EQ(mirror_->usage().damaged_chunks + mirror_->usage().damaged_files, 0);
}

}  // namespace
}  // namespace lacuna::mirror
