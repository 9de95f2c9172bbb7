// Seeded histories on a lone origin, checked against a model that walks every version afresh.

#include <gtest/gtest.h>

#include <random>

#include "base/result_testing.h"
#include "base/scratch_testing.h"
#include "format/format_testing.h"
#include "format/new_table.h"
#include "origin/upkeep/sweep.h"

namespace lacuna::origin {
namespace {

using Blobs = std::set<BlobId>;

constexpr const char* kTable = "ticks";
constexpr int kSteps = 90;
constexpr uint64_t kDistinctFiles = 24;  // So few that files often come back, or are there twice.

class SweepModelTest : public ::testing::TestWithParam<int> {
 protected:
  SweepModelTest() {
    for (uint64_t seed = 0; seed < kDistinctFiles; ++seed) {
      files_.push_back(
          format::MakeTestFile({.row_groups = 1, .rows_per_row_group = 2, .seed = seed}));
      table_.files.emplace(files_.back().footer->id(), files_.back());
    }
    Start();
  }

  void Step() {
    const uint64_t choice = table_.roots.empty() ? 0 : Draw(100);
    if (choice < 35) return Publish();
    if (choice < 42) return RollBack();
    if (choice < 50) return Put(std::format("open{}", Draw(3) + stages_ended_), BlobOf(AnyFile()));
    if (choice < 64) return Expire();
    if (choice < 70) return Keep();
    if (choice < 75) return DropOrUndo();
    if (choice < 77) return Start();
    SweepAndCheck();
  }

  // Nothing that is wanted may be gone, and after an expiry nothing else may be left.
  void SweepAndCheck() {
    ASSERT_OK(core_->catalog().Refresh());
    ASSERT_OK(inventory_->Follow());
    ASSERT_OK(Draw(10) == 0 ? inventory_->Recount() : Status());
    if (Draw(3) == 0) RollBack();  // The inventory is behind when the sweep begins.
    ASSERT_OK(Sweep(*core_, *inventory_));
    ASSERT_OK(inventory_->Follow());
    ASSERT_OK(Sweep(*core_, *inventory_));

    Blobs wanted;
    for (const format::Root& root : table_.roots) {
      if (!State().retention.Expired(root.number)) wanted.merge(BlobsOf(root));
    }
    const auto needed = inventory_->needs().blobs();
    ASSERT_EQ(Blobs(needed.begin(), needed.end()), wanted);
    for (const auto& [name, blobs] : stages_) wanted.insert(blobs.begin(), blobs.end());
    Blobs stored;
    const auto listed = core_->store().List(kTable);
    for (const BlobStore::Stored& copy : *listed) stored.insert(copy.id);
    ASSERT_EQ(stored, wanted);
  }

 private:
  uint64_t Draw(uint64_t below) { return random_() % below; }
  const format::TestFile& AnyFile() { return files_[Draw(files_.size())]; }
  static BlobId BlobOf(const format::TestFile& file) {
    return {BlobKind::kFile, file.footer->id()};
  }
  TableState State() { return core_->ledger().Of(kTable).state(); }

  void Start() {
    core_.reset();
    core_ = *Core::Open(PosixFileSystem(), {.data = scratch_.path()});
    inventory_ = std::make_unique<Inventory>(*core_, kTable);
    ASSERT_OK(core_->catalog().Refresh());
  }

  Blobs BlobsOf(const format::Root& root) {
    Blobs blobs = {{BlobKind::kPage, root.token().root}};
    EXPECT_OK(format::WalkBlobs(
        root.tree, table_.pages,
        [&](const Digest& page) { return blobs.insert({BlobKind::kPage, page}).second; },
        [&](const format::FileEntry& file) { blobs.insert({BlobKind::kFile, file.id}); }));
    return blobs;
  }

  // As a publisher does, it uploads only what the origin does not have.
  void Put(const std::string& stage, const BlobId& blob) {
    stages_[stage].insert(blob);
    if (core_->Claim(kTable, stage, {blob})->front()) return;
    const std::string& bytes = table_.files.at(blob.digest).bytes;
    const auto upload = *core_->store().BeginUpload(bytes.size());
    ASSERT_OK(upload->Append(bytes));
    ASSERT_OK(core_->PutFile(kTable, stage, blob.digest, *upload));
  }

  // It takes no lease on what is on the disk already, so only the commit protects that.
  void CommitLastRoot() {
    format::Root& root = table_.roots.back();
    root.remarks.clear();
    if (State().dropped()) root.remarks[format::kNewTableRemark] = "1";
    std::string stage = std::to_string(root.number);
    if (const std::string open = std::format("open{}", stages_ended_); Draw(4) == 0) {
      stage = open;
      ++stages_ended_;
    }
    std::vector<std::string> pages = {root.Encode()};
    for (const BlobId& blob : BlobsOf(root)) {
      if (blob.digest == root.token().root || core_->store().Find(kTable, blob)) continue;
      if (blob.kind == BlobKind::kFile) {
        Put(stage, blob);
      } else {
        pages.push_back(table_.pages.pages.at(blob.digest)->bytes());
      }
    }
    ASSERT_OK(core_->PutPages(kTable, stage, pages));
    ASSERT_OK(core_->committer().CommitJointly({{{root.token(), stage}}, stage}, "alice"));
    stages_.erase(stage);
  }

  void Publish() {
    std::vector<std::string> names = names_.empty() ? std::vector<std::string>() : names_.back();
    std::ranges::shuffle(names, random_);
    const auto kept = static_cast<ptrdiff_t>(Draw(2) == 0 ? names.size() : Draw(names.size() + 1));
    const std::vector<std::string> removed(names.begin() + kept, names.end());
    names.resize(kept);
    // Many of one file fill several pages.
    const std::vector<format::TestFile> added(Draw(5) == 0 ? 40 : 1, AnyFile());
    for (size_t i = 0; i < added.size(); ++i) {
      names.push_back(std::format("f{}.parquet", table_.files_named + i));
    }
    names_.push_back(names);
    table_.Commit(added, removed);
    CommitLastRoot();
  }

  // Even to a version that has expired, whose blobs may or may not have been freed.
  void RollBack() {
    const uint64_t to = Draw(table_.roots.size());
    table_.Commit({});
    table_.roots.back().tree = table_.roots[to].tree;
    names_.push_back(names_[to]);
    CommitLastRoot();
  }

  void Expire() {
    if (State().dropped()) return;
    net::ExpireRequest rule{.keep_last = 1 + Draw(3)};
    if (const uint64_t first = 1 + Draw(State().head); Draw(2) == 0)
      rule.only = {{first, first + 2}};
    ASSERT_OK(core_->retention().Expire(kTable, rule));
  }

  void Keep() {
    const TableState state = State();
    const uint64_t number = state.head - Draw(std::min<uint64_t>(state.head, 4));
    if (state.retention.Expired(number) || state.retention.Dropped(number) || state.dropped())
      return;
    ASSERT_OK(core_->retention().Keep(kTable, {number, !state.retention.kept.contains(number)}));
  }

  void DropOrUndo() {
    const TableState state = State();
    if (state.retention.Freed(state.head)) return;
    ASSERT_OK(core_->retention().Drop(kTable, {.number = state.head,
                                               .grace_s = Draw(2) * 3600,
                                               .force = true,
                                               .undo = state.dropped(),
                                               .undos = state.retention.undos}));
  }

  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  ScratchDirectory scratch_;
  std::unique_ptr<Core> core_;
  std::unique_ptr<Inventory> inventory_;
  std::vector<format::TestFile> files_;
  format::TestTable table_;
  std::vector<std::vector<std::string>> names_;  // Of each version's files.
  std::map<std::string, Blobs> stages_;          // That are open.
  uint64_t stages_ended_ = 0;
};

TEST_P(SweepModelTest, ExactlyWhatNoVersionAndNoPublishNeedsIsFreed) {
  for (int step = 0; step < kSteps; ++step) ASSERT_NO_FATAL_FAILURE(Step()) << "step " << step;
  SweepAndCheck();
}

INSTANTIATE_TEST_SUITE_P(Seeds, SweepModelTest, ::testing::Range(0, 12));

}  // namespace
}  // namespace lacuna::origin
