#include <future>
#include <latch>
#include <thread>

#include "mirror/fixture_testing.h"

namespace lacuna::mirror {
namespace {

using format::TestFile;
using std::chrono::milliseconds;

// The budget has room for two fills, and not for three.
class TenancyTest : public MirrorFixture {
 protected:
  static constexpr int kFillFiles = 4;
  static constexpr uint64_t kBudget = 12 * kFileBytes;

  TenancyTest() {
    options_.room_wait = std::chrono::hours(1);
    SetBudget(kBudget);
  }

  struct Fill {
    explicit Fill(int number) {
      for (int i = 0; i < kFillFiles; ++i) files.push_back(File((number * kFillFiles) + i));
      for (const TestFile& file : files) wishes.push_back({&file, {}});
    }

    Status Begin(Mirror& mirror, Tenant tenant = {}, const std::stop_token& stop = {}) {
      std::vector<format::FileChunks> needed;
      needed.reserve(wishes.size());
      for (const Wish& wish : wishes) needed.push_back(wish.ToChunks(kTable));
      LACUNA_ASSIGN(admission, mirror.Begin(needed, stop, tenant));
      return Finish();
    }

    // As a query does: it fetches again what it finds absent.
    Status Finish() {
      while (true) {
        LACUNA_TRY(Supply(*admission, wishes));
        Status status = admission->Commit();
        if (status.ok() || status.error().reason != Reason::kFillIncomplete) return status;
      }
    }

    std::vector<TestFile> files;
    std::vector<Wish> wishes;
    std::unique_ptr<Admission> admission;
  };

  void AwaitWaiting(uint64_t fills) {
    while (mirror_->usage().fills_waiting != fills) std::this_thread::sleep_for(milliseconds(1));
  }
};

TEST_F(TenancyTest, AnAnswerThatIsHeldBackGivesUpItsRoom) {
  const Tenant held_back;
  Fill first(0);
  Fill second(1);
  ASSERT_OK(first.Begin(*mirror_, held_back));
  ASSERT_OK(second.Begin(*mirror_, held_back));
  Fill rerun(2);
  auto began = std::async([&] { return rerun.Begin(*mirror_); });
  AwaitWaiting(1);
  const auto waiting = mirror_->CountAsWaiting(held_back.number);
  EXPECT_OK(began.get());
}

TEST_F(TenancyTest, FillsWaitForARunningQueryAndGoInOrderOfAge) {
  Fill stays(0);
  Fill leaves(1);
  ASSERT_OK(stays.Begin(*mirror_));
  ASSERT_OK(leaves.Begin(*mirror_));
  // The head of the queue tries again whenever another fill fails, and keeps what such a try wins.
  // So a third is the head until both are queued, and `second` has no try under way.
  Fill head(4);
  std::stop_source give_up;
  auto head_began = std::async([&] { return head.Begin(*mirror_, {}, give_up.get_token()); });
  AwaitWaiting(1);
  const Tenant older;
  Fill first(2);
  Fill second(3);
  auto second_began = std::async([&] { return second.Begin(*mirror_); });
  AwaitWaiting(2);
  auto first_began = std::async([&] { return first.Begin(*mirror_, older); });
  AwaitWaiting(3);
  give_up.request_stop();
  EXPECT_FALSE(head_began.get().ok());

  leaves.admission.reset();
  ASSERT_OK(first_began.get());
  EXPECT_EQ(mirror_->usage().fills_waiting, 1);
  first.admission.reset();
  ASSERT_OK(second_began.get());
  EXPECT_EQ(mirror_->usage().takeovers, 0);
  EXPECT_TRUE(stays.admission->Wanted().empty());
}

TEST_F(TenancyTest, QueriesThatEachHoldOneFillAndWantAnotherAllEnd) {
  std::latch both_hold_one(2);
  const auto query = [&](int number) -> Status {
    const Tenant tenant;
    Fill build(number);
    Fill probe(number + 1);
    LACUNA_TRY(build.Begin(*mirror_, tenant));
    both_hold_one.arrive_and_wait();
    LACUNA_TRY(probe.Begin(*mirror_, tenant));
    EXPECT_LE(mirror_->usage().held.bytes, kBudget);
    return build.Finish();
  };
  auto other = std::async(query, 2);
  EXPECT_OK(query(0));
  EXPECT_OK(other.get());
  EXPECT_GT(mirror_->usage().takeovers, 0);
}

TEST_F(TenancyTest, StalledQueriesGiveUpTheirRoomAndGetItBack) {
  options_.room_wait = milliseconds(20);
  Restart();
  Fill stalled(0);
  Fill also_stalled(1);
  ASSERT_OK(stalled.Begin(*mirror_));
  ASSERT_OK(also_stalled.Begin(*mirror_));
  ASSERT_OK(Fill(2).Begin(*mirror_));
  ASSERT_OK(stalled.Finish());
  ASSERT_OK(also_stalled.Finish());
  for (const TestFile& file : stalled.files) EXPECT_EQ(Lacking(file), 0);
  EXPECT_LE(FolderBytes(), kBudget);
}

TEST_F(TenancyTest, QueryWhoseOwnFillsDoNotFitIsRefused) {
  options_.room_wait = milliseconds(20);
  Restart();
  const Tenant tenant;
  Fill first(0);
  Fill second(1);
  ASSERT_OK(first.Begin(*mirror_, tenant));
  ASSERT_OK(second.Begin(*mirror_, tenant));
  EXPECT_EQ(Fill(2).Begin(*mirror_, tenant).error().reason, Reason::kOverBudget);
}

TEST_F(TenancyTest, WaitCanBeCancelledAndFootersNeverWait) {
  const auto spill = mirror_->Reserve(kBudget - mirror_->usage().used_bytes).value();
  const TestFile file = File(100);
  EXPECT_OK(mirror_->PutFooters(kTable, {&file.footer, 1}));
  std::stop_source stop;
  auto began = std::async([&] { return Fill(0).Begin(*mirror_, {}, stop.get_token()); });
  AwaitWaiting(1);
  stop.request_stop();
  EXPECT_EQ(began.get().error().code, Code::kCancelled);
}

TEST_F(TenancyTest, QueryIsRefusedAtOnceIfOnlyItsOwnSpillIsInTheWay) {
  const Tenant tenant;
  const auto spill = mirror_->Reserve(kBudget - mirror_->usage().used_bytes, tenant.number).value();
  EXPECT_EQ(Fill(0).Begin(*mirror_, tenant).error().reason, Reason::kOverBudget);
}

TEST_F(TenancyTest, FetchWaitsForAnotherQuerysSpillButNotForItsOwn) {
  options_.room_wait = {};
  Restart();
  const Tenant spiller{.waits_for_spill = true};
  auto spill = mirror_->Reserve(kBudget - mirror_->usage().used_bytes, spiller.number).value();
  EXPECT_EQ(Fill(0).Begin(*mirror_, spiller).error().reason, Reason::kOverBudget);
  auto began = std::async([&] { return Fill(0).Begin(*mirror_, {.waits_for_spill = true}); });
  EXPECT_EQ(began.wait_for(milliseconds(300)), std::future_status::timeout);
  spill.reset();
  EXPECT_OK(began.get());
}

TEST_F(TenancyTest, FetchingAheadYieldsAtOnceAndEvictsNothingWarmer) {
  Fill running(0);
  Fill ahead(1);
  ASSERT_OK(running.Begin(*mirror_));
  ASSERT_OK(ahead.Begin(*mirror_, {Purpose::kAhead}));
  Fill later(2);
  ASSERT_OK(later.Begin(*mirror_));
  EXPECT_EQ(ahead.Finish().error().reason, Reason::kOverBudget);

  running.admission.reset();
  later.admission.reset();
  for (int use = 0; use < 2; ++use) {
    for (const int number : {0, 2}) ASSERT_OK(Fill(number).Begin(*mirror_));
  }
  EXPECT_EQ(Fill(3).Begin(*mirror_, {Purpose::kAhead}).error().reason, Reason::kOverBudget);
  for (const TestFile& file : running.files) EXPECT_EQ(Lacking(file), 0);
}

TEST_F(TenancyTest, PassingScanEvictsOnlyItsOwnChunks) {
  ASSERT_OK(Fill(0).Begin(*mirror_));
  const Tenant scan{.passing = true};
  for (int number = 1; number < 6; ++number) ASSERT_OK(Fill(number).Begin(*mirror_, scan));
  for (const TestFile& kept : Fill(0).files) EXPECT_EQ(Lacking(kept), 0);
}

TEST_F(TenancyTest, RoomIsFreedBehindAPassingScanButNotFromWhatWasUsed) {
  const Tenant scan{.passing = true};
  int used = 0;
  int passed = 100;
  for (const int used_files : {2, 9}) {
    for (; used < used_files; ++used) Fetches(File(used));
    for (int step = 0; step < 12; ++step) {
      const TestFile file = File(passed++);
      const Wish wish{&file, {}};
      auto fill = mirror_->Begin({file.AllChunks(kTable)}, {}, scan).value();
      ASSERT_OK(Supply(*fill, {&wish, 1}));
      ASSERT_OK(fill->Commit());
      fill.reset();
      ASSERT_OK(mirror_->Tidy());
    }
    for (int number = 0; number < used; ++number) EXPECT_EQ(Lacking(File(number)), 0);
    EXPECT_LE(HeldChunks(), 9 * kChunks);
  }
}

TEST_F(TenancyTest, StagedChunksGoFirstUnlessAVersionTakesThem) {
  for (const bool committed : {false, true}) {
    ASSERT_OK(mirror_->Evict({}));
    const int first = committed ? 10 : 0;
    ASSERT_OK(Fill(first).Begin(*mirror_));
    ASSERT_OK(Fill(first + 1).Begin(*mirror_, {Purpose::kStaged}));
    if (committed) {
      for (const TestFile& file : Fill(first + 1).files) mirror_->Revive(kTable, file.footer->id());
    }
    ASSERT_OK(Fill(first + 2).Begin(*mirror_));
    for (const TestFile& kept : Fill(first + (committed ? 1 : 0)).files) {
      EXPECT_EQ(Lacking(kept), 0);
    }
  }
}

}  // namespace
}  // namespace lacuna::mirror
