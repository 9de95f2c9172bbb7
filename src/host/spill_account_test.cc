#include "host/spill_account.h"

#include <future>
#include <thread>

#include "mirror/fixture_testing.h"

namespace lacuna::host {
namespace {

// Its pauses are of 100 ms, so a wait of a second has no more looks than this on any machine.
constexpr size_t kLooksInOneSecondMax = 12;

class SpillAccountTest : public mirror::MirrorFixture {
 protected:
  static constexpr uint64_t kBudget = 8 * kFileBytes;

  SpillAccountTest() {
    SetBudget(kBudget);
    spilled_ = mirror_->Reserve(kBudget - mirror_->usage().used_bytes, spiller_.number).value();
  }

  // Beside one other query. `on_look` is called each time that it finds no room.
  Status ReserveStep(const std::function<void()>& on_look) {
    const auto busy = [&] {
      on_look();
      return 2;
    };
    SpillAccount account(*mirror_, {busy, [] { return 0; }});
    return account.ReserveStep(account.step_bytes(), spiller_, [] { return Status(); }, {})
        .status();
  }

  const mirror::Tenant spiller_;
  std::shared_ptr<void> spilled_;
};

TEST_F(SpillAccountTest, ASpillDoesNotWaitLongForAScanThatWaitsForIt) {
  const format::TestFile file = File(1);
  auto scan = std::async([&] {
    return mirror_->Begin({file.AllChunks(kTable)}, {}, {.waits_for_spill = true}).status();
  });
  while (mirror_->usage().fills_waiting == 0) std::this_thread::yield();
  size_t looks = 0;
  EXPECT_EQ(ReserveStep([&] { ++looks; }).error().reason, Reason::kOverBudget);
  EXPECT_LE(looks, kLooksInOneSecondMax);
  spilled_.reset();
  EXPECT_OK(scan.get());
}

TEST_F(SpillAccountTest, ASpillWaitsForAQueryThatRuns) {
  const Deadline left_at = After(std::chrono::milliseconds(1500));
  bool late = false;
  // The look after the first late one is past the patience of a query that is alone.
  EXPECT_OK(ReserveStep([&] {
    if (std::exchange(late, Clock::now() > left_at)) spilled_.reset();
  }));
}

}  // namespace
}  // namespace lacuna::host
