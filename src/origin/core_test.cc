// Commits, expiry, sweeps and recovery, on a lone origin with no server.

#include "origin/core.h"

#include <gtest/gtest.h>

#include <fstream>
#include <random>
#include <thread>

#include "base/parallel.h"
#include "base/result_testing.h"
#include "base/scratch_testing.h"
#include "format/format_testing.h"
#include "origin/catalog/versions.h"
#include "origin/upkeep/sweep.h"

namespace lacuna::origin {
namespace {

using format::Root;
using format::TestFile;

TestFile SmallFile(uint64_t seed) {
  return format::MakeTestFile({.row_groups = 1, .rows_per_row_group = 2, .seed = seed});
}

class CoreTest : public ::testing::Test {
 protected:
  CoreTest() { Start(); }

  void Start(Duration grace = std::chrono::hours(1)) {
    core_.reset();
    core_ = *Core::Open(PosixFileSystem(), {.data = scratch_.path(), .staging_grace = grace});
    inventory_ = std::make_unique<Inventory>(*core_, "ticks");
  }

  void Upload(const TestFile& file, const std::string& stage) {
    const auto upload = *core_->store().BeginUpload(file.bytes.size());
    ASSERT_OK(upload->Append(file.bytes));
    ASSERT_OK(core_->PutFile("ticks", stage, file.footer->id(), *upload));
  }

  // Uploads the root and the pages that are new, and commits.
  Result<net::JointCommitReply> Commit(const Root& root, const std::string& id) {
    std::vector<std::string> pages = {root.Encode()};
    for (const auto& [digest, page] : table_.pages.pages) {
      if (pages_sent_.insert(digest).second) pages.push_back(page->bytes());
    }
    LACUNA_TRY(core_->PutPages("ticks", id, pages));
    return core_->committer().CommitJointly({{{root.token(), id}}, id}, "alice");
  }

  // Makes a version whose one file is SmallFile(its number).
  void Replace() {
    const uint64_t number = table_.roots.size() + 1;
    const TestFile file = SmallFile(number);
    Upload(file, std::to_string(number));
    std::vector<std::string> removed;
    if (number > 1) removed.push_back(std::format("f{}.parquet", table_.files_named - 1));
    ASSERT_OK(Commit(table_.Commit({&file, 1}, removed), std::to_string(number)));
  }

  Root RollbackTo(uint64_t number) {
    Root root = table_.roots.at(number - 1);
    root.number = Head().token.number + 1;
    root.parent = Head().token.root;
    return root;
  }

  net::Version Head() {
    EXPECT_OK(core_->catalog().Refresh());
    return ReadHead(core_->ledger(), "ticks", {})->head;
  }

  std::vector<uint64_t> Expire(const net::ExpireRequest& rule = {}) {
    return core_->retention().Expire("ticks", rule)->expired;
  }

  Result<uint64_t> SweepNow() {
    LACUNA_TRY(core_->catalog().Refresh());
    LACUNA_TRY(inventory_->Follow());
    LACUNA_ASSIGN(const Swept swept, Sweep(*core_, *inventory_));
    LACUNA_TRY(core_->leases().Flush());
    return swept.freed_bytes;
  }

  bool Stored(uint64_t seed) {
    return core_->store().OpenBlob("ticks", {BlobKind::kFile, SmallFile(seed).footer->id()}).ok();
  }

  // Each of these stops the origin.
  void Copy(const std::string& from, const std::string& to) {
    core_.reset();
    copy(scratch_.path() / from, scratch_.path() / to,
         std::filesystem::copy_options::overwrite_existing);
  }
  void Lose(const std::string& name) {
    core_.reset();
    remove(scratch_.path() / name);
  }

  ScratchDirectory scratch_;
  std::unique_ptr<Core> core_;
  std::unique_ptr<Inventory> inventory_;
  format::TestTable table_;
  std::set<Digest> pages_sent_;
};

TEST_F(CoreTest, ACommitWhoseFileIsAbsentChangesNothing) {
  Replace();
  const Root root = table_.Append(SmallFile(2));
  EXPECT_EQ(Commit(root, "2").error().reason, Reason::kBlobsMissing);
  EXPECT_EQ(Head().token.number, 1);
  Upload(SmallFile(2), "2");
  EXPECT_EQ(Commit(root, "2")->versions.front().publisher, "alice");
}

TEST_F(CoreTest, TheRootsOfABatchThatACrashCutShortDoNotKeepADroppedTable) {
  Replace();
  for (const uint64_t seed : {2, 3}) {
    std::vector<std::string> pages = {table_.Append(SmallFile(seed)).Encode()};
    for (const auto& [digest, page] : table_.pages.pages) pages.push_back(page->bytes());
    ASSERT_OK(core_->PutPages("ticks", "batch", pages));
  }
  Start();
  ASSERT_OK(core_->retention().Drop("ticks", {.number = 1, .grace_s = 0}));
  ASSERT_OK(SweepNow());
  EXPECT_FALSE(Stored(1));
}

TEST_F(CoreTest, ALoneOriginsCatalogRebuildsALedgerOfAnyLength) {
  for (uint64_t number = 0; number < kRecordsInCatalog + 3; ++number) Replace();
  Lose("ledger.db");
  Start();
  ASSERT_OK(core_->catalog().Refresh());
  ASSERT_OK(core_->ledger().current());
  EXPECT_EQ(Head().token.number, kRecordsInCatalog + 3);
}

TEST_F(CoreTest, ACommitOnAnotherParentConflicts) {
  Replace();
  Root rival = RollbackTo(1);
  Replace();
  EXPECT_EQ(Commit(rival, "rival").error().reason, Reason::kHeadMoved);
  rival.number = 3;
  EXPECT_EQ(Commit(rival, "rival").error().reason, Reason::kHeadMoved);
}

TEST_F(CoreTest, AllWhoLoseTheRaceToCreateATableAreToldThatItsHeadMoved) {
  constexpr size_t kRivals = 24;
  for (int round = 0; round < 40; ++round) {
    const std::string name = std::format("t{}", round);
    std::vector<Root> roots(kRivals, format::TestTable(name).Commit({}));
    std::vector<std::string> pages;
    for (size_t i = 0; i < kRivals; ++i) {
      roots[i].uuid = std::to_string(i);
      pages.push_back(roots[i].Encode());
    }
    ASSERT_OK(core_->PutPages(name, "stage", pages));
    std::vector<std::string> outcomes(kRivals);
    ASSERT_OK(ParallelFor(kRivals, kRivals, [&](size_t i) {
      std::this_thread::sleep_for(i * std::chrono::microseconds(50));
      const auto reply =
          core_->committer().CommitJointly({{{roots[i].token(), ""}}, roots[i].uuid}, "alice");
      outcomes[i] = reply.ok() ? "won" : reply.error().reason.name();
      return Status();
    }));
    std::erase(outcomes, "head_moved");
    ASSERT_EQ(outcomes, std::vector<std::string>{"won"});
  }
}

TEST_F(CoreTest, AnIdIsRememberedAfterItsVersionExpiresAndTheOriginRestarts) {
  Replace();
  Replace();
  ASSERT_EQ(Expire(), std::vector<uint64_t>{1});
  Start();
  const auto retry = Commit(RollbackTo(2), "1");
  EXPECT_TRUE(retry->repeated);
  EXPECT_EQ(retry->versions.front().token, table_.roots[0].token());
  EXPECT_EQ(Head().token.number, 2);
}

TEST_F(CoreTest, AHeadDescendsOnlyFromItsOwnAncestors) {
  Replace();
  Replace();
  const auto descends = [&](const format::Token& floor) {
    return ReadHead(core_->ledger(), "ticks", {floor})->descends;
  };
  EXPECT_TRUE(descends(table_.roots[0].token()));
  EXPECT_TRUE(descends(table_.roots[1].token()));
  EXPECT_FALSE(descends({"ticks", 1, Sha256("another history")}));
  EXPECT_FALSE(descends({"ticks", 3, table_.roots[1].token().root}));
}

TEST_F(CoreTest, ExpirySparesTheHeadTheRecentAndTheMarked) {
  for (int i = 0; i < 5; ++i) Replace();
  ASSERT_OK(core_->retention().Keep("ticks", {2, true}));
  EXPECT_TRUE(Expire({.older_than_s = 3600}).empty());
  EXPECT_EQ(Expire({.dry_run = true}), (std::vector<uint64_t>{1, 3, 4}));
  EXPECT_EQ(Expire({.keep_last = 2}), (std::vector<uint64_t>{1, 3}));
  ASSERT_OK(SweepNow());
  EXPECT_EQ((std::vector{Stored(1), Stored(2), Stored(3), Stored(4), Stored(5)}),
            (std::vector{false, true, false, true, true}));
  EXPECT_EQ(core_->retention().Keep("ticks", {1, true}).error().code, Code::kStale);
  ASSERT_OK(core_->retention().Keep("ticks", {2, false}));
  EXPECT_EQ(Expire(), (std::vector<uint64_t>{2, 4}));
}

TEST_F(CoreTest, WhatAPublishHasStagedOrClaimedOutlivesExpiryAndARestart) {
  Replace();
  Replace();
  Upload(SmallFile(9), "slow");
  ASSERT_OK(core_->Claim("ticks", "slow", {{BlobKind::kFile, SmallFile(1).footer->id()}}));
  Expire();
  Start();
  ASSERT_OK(SweepNow());
  EXPECT_TRUE(Stored(1) && Stored(9));
  Start(/*grace=*/{});
  ASSERT_OK(SweepNow());
  EXPECT_FALSE(Stored(1) || Stored(9));
  EXPECT_TRUE(Stored(2));
}

TEST_F(CoreTest, ARollbackThatRacesASweepIsWholeOrRefused) {
  std::mt19937 random(1);
  for (int round = 0; round < 40; ++round) {
    Replace();
    const uint64_t old = table_.roots.size();
    Replace();
    Expire();
    const Root rollback = RollbackTo(old);
    const std::string id = std::format("rollback{}", round);
    ASSERT_OK(core_->PutPages("ticks", id, {rollback.Encode()}));
    std::jthread sweeper([&, delay = std::chrono::microseconds(random() % 2000)] {
      std::this_thread::sleep_for(delay);
      EXPECT_OK(SweepNow());
    });
    std::this_thread::sleep_for(std::chrono::microseconds(random() % 2000));
    const auto reply = core_->committer().CommitJointly({{{rollback.token(), id}}, id}, "alice");
    sweeper.join();
    if (!reply) {
      ASSERT_EQ(reply.error().reason, Reason::kBlobsMissing);
      continue;
    }
    for (const BlobId& blob : core_->graph().Reach("ticks", {rollback.token().root}).blobs) {
      ASSERT_OK(core_->store().OpenBlob("ticks", blob)) << "round " << round;
    }
    table_.roots.push_back(RollbackTo(old + 1));  // Back to what the test's table expects.
    ASSERT_OK(core_->PutPages("ticks", id + "b", {table_.roots.back().Encode()}));
    ASSERT_OK(
        core_->committer().CommitJointly({{{table_.roots.back().token(), id}}, id + "b"}, "alice"));
    table_.roots.insert(table_.roots.end() - 1, rollback);
  }
}

TEST_F(CoreTest, AnAppendToALargeTableChecksOnlyWhatItAdds) {
  std::vector<TestFile> files;
  files.reserve(3000);
  for (uint64_t seed = 0; seed < 3000; ++seed) files.push_back(SmallFile(seed));
  const Root first = table_.Commit(files);
  const Root second = table_.Append(SmallFile(3000));
  ASSERT_EQ(Commit(first, "1").error().reason, Reason::kBlobsMissing);
  ASSERT_OK(core_->PutPages("ticks", "2", {second.Encode()}));

  const BlobSet before = core_->graph().Reach("ticks", {first.token().root}).blobs;
  BlobSet expected = core_->graph().Reach("ticks", {second.token().root}).blobs;
  std::erase_if(expected, [&](const BlobId& blob) { return before.contains(blob); });
  const auto added = *core_->graph().Added("ticks", second.token().root, first.token().root);
  EXPECT_EQ(BlobSet(added.begin(), added.end()), expected);
  EXPECT_LT(added.size(), 12);
}

TEST_F(CoreTest, AnOldLostOrDamagedCatalogIsRolledForward) {
  Replace();
  Copy("catalog.db", "backup");
  Start();
  Replace();
  Replace();
  ASSERT_OK(core_->retention().Keep("ticks", {1, true}));
  const std::vector<std::function<void()>> faults = {
      [&] { Copy("backup", "catalog.db"); }, [&] { Lose("catalog.db"); },
      [&] { std::ofstream(scratch_.path() / "catalog.db") << std::string(8192, 'x'); },
      [&] { std::ofstream(scratch_.path() / "ledger.db") << std::string(8192, 'x'); }};
  for (const auto& fault : faults) {
    core_.reset();
    fault();
    Start();
    EXPECT_EQ(Head().token, table_.roots[2].token());
    EXPECT_EQ(Expire({.dry_run = true}), std::vector<uint64_t>{2});
  }
}

TEST_F(CoreTest, NothingIsFreedWhenEveryRecordIsOldOrGone) {
  Replace();
  Replace();
  Expire();
  for (const std::string name : {"catalog", "ledger"}) Copy(name + ".db", name + ".backup");
  Start();
  Replace();
  ASSERT_OK(SweepNow());

  for (const std::string name : {"catalog", "ledger"}) Copy(name + ".backup", name + ".db");
  Start(/*grace=*/{});
  EXPECT_EQ(SweepNow().error().reason, Reason::kCatalogBehind);
  for (const std::string name : {"catalog", "ledger"}) Lose(name + ".db");
  Start(/*grace=*/{});
  EXPECT_EQ(*SweepNow(), 0);
  EXPECT_TRUE(Stored(2) && Stored(3));
}

TEST_F(CoreTest, AnExpiryThatIsTakenBackBeforeTheSweepFreesNothing) {
  for (int i = 0; i < 3; ++i) Replace();
  ASSERT_OK(SweepNow());
  for (const Retention& later : {Retention(), Retention{.expired_below = 3, .spared = {1, 2}}}) {
    ASSERT_EQ(Expire(), (std::vector<uint64_t>{1, 2}));
    ASSERT_OK(inventory_->Follow());
    ASSERT_FALSE(inventory_->strays().empty());

    const Catalog::Snapshot now = *core_->catalog().Read("ticks");
    TableState to = now.state;
    to.retention = later;
    to.retention.revision = now.state.retention.revision + 1;
    ASSERT_TRUE(*core_->catalog().Swap(now.session, Change().Set("ticks", now.state, to)));
    EXPECT_EQ(*SweepNow(), 0);
    EXPECT_EQ(inventory_->needs().versions().size(), 3);
  }
}

TEST_F(CoreTest, NothingIsFreedWhileAKeptVersionCannotBeRead) {
  Replace();
  Replace();
  Expire();
  Lose("blobs/ticks/" + table_.roots[1].tree.files->Hex() + ".page");
  Start();
  EXPECT_EQ(*SweepNow(), 0);
  EXPECT_TRUE(Stored(2));
}

}  // namespace
}  // namespace lacuna::origin
