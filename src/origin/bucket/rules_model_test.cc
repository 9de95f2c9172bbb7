// Two tiers of three origins use one file and one bucket. Each activity is cut into its smallest
// steps, which run in random order, and deletions arrive at any later time.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <random>

#include "origin/bucket/rules.h"

namespace lacuna::origin {
namespace {

constexpr int64_t kGraceMs = 12;
constexpr int kSteps = 1'000;
constexpr uint64_t kSeeds = 500;
constexpr uint64_t kSeedsToFindAFlaw = 60'000;

// Each hides one fact from the rules, or leaves out one step.
enum class Flaw : uint8_t {
  kNone,
  kNamesAreReused,
  kNoListingBeforeADrop,
  kSilenceIsConsent,
  kBusyIsHidden,
  kOneRound,
  kLoansAreHidden,
  kReleaseIsHidden,
  kACommitTrustsAnyStub,
  kReleaseBetweenTheRounds,
};

class Model {
 public:
  // A run has old disks, a second tier, or both.
  Model(uint64_t seed, Flaw flaw)
      : random_(seed),
        flaw_(flaw),
        has_old_disks_(seed % 3 != 0),
        tier_count_(seed % 3 == 1 ? 1 : 2) {}

  // Returns false if a tier has lost the file, or without old disks, a stub has lost its object.
  bool Run() {
    for (; now_ms_ < kSteps; ++now_ms_) {
      if (Below(3) > 0) Begin(tiers_.at(Below(tier_count_)));
      while (!steps_.empty() && steps_.begin()->first <= now_ms_) {
        steps_.extract(steps_.begin()).mapped()();
      }
      if (!std::ranges::all_of(tiers_, std::bind_front(&Model::IsSafe, this))) return false;
    }
    return true;
  }

  uint64_t deletions() const { return deleted_.size(); }

 private:
  struct Origin {
    bool whole = false;
    bool busy = false;
    std::optional<Stub> stub;
    std::optional<Stub> on_old_disk;
    bool examined = false;
    std::map<ObjectName, int64_t> idle_since_ms;
  };
  struct Tier {
    bool wanted = false;
    std::array<Origin, 3> origins;
  };
  using Then = std::function<void()>;

  uint64_t Below(uint64_t bound) { return random_() % bound; }

  void Later(Then step) {
    const uint64_t wait_ms = Below(Below(6) == 0 ? 5 * kGraceMs : 4);
    steps_.emplace(now_ms_ + static_cast<int64_t>(wait_ms), std::move(step));
  }

  std::string NewName() {
    return flaw_ == Flaw::kNamesAreReused ? "0-0" : UniqueName(now_ms_, std::to_string(++names_));
  }

  ObjectState StateOf(const std::string& url) const {
    std::vector<ListedObject> listing;
    for (auto key = bucket_.lower_bound(url); key != bucket_.end() && key->starts_with(url);
         ++key) {
      listing.push_back({*key});
    }
    return ObjectState::Of(url, listing);
  }

  bool IsSafe(const Tier& tier) const {
    for (const Origin& origin : tier.origins) {
      if (!has_old_disks_ && origin.stub && deleted_.contains(origin.stub->object.url))
        return false;
    }
    return !tier.wanted || std::ranges::any_of(tier.origins, [&](const Origin& origin) {
      return origin.whole || (origin.stub && bucket_.contains(origin.stub->object.url));
    });
  }

  void SetStub(Origin& origin, std::optional<Stub> stub) {
    if (origin.stub) origin.idle_since_ms[origin.stub->object] = now_ms_;
    if (origin.stub) origin.on_old_disk = origin.stub;
    if (stub) origin.idle_since_ms.erase(stub->object);
    origin.stub = std::move(stub);
    origin.examined = false;
  }

  void Free(Origin& origin) {
    origin.whole = false;
    SetStub(origin, std::nullopt);
  }

  void Begin(Tier& tier) {
    Origin& origin = tier.origins.at(Below(3));
    Origin& other = tier.origins.at(Below(3));
    const uint64_t choice = Below(100);
    if (choice < 2) return Upload(tier);
    if (choice < 14) return Commit(tier, origin);
    if (choice < 22) tier.wanted = false;
    if (choice < 40) return tier.wanted ? void() : Free(origin);
    if (choice < 48) return Write(origin);
    if (choice < 58) return Shed(origin);
    if (choice < 74) return HandOver(other, origin);
    if (choice < 80) {
      const bool borrows = !has_old_disks_ || (tier_count_ > 1 && choice < 77);
      return borrows ? Borrow(tier, origin) : ReturnOldDisk(tier, origin);
    }
    if (!origin.idle_since_ms.empty()) {
      const auto place = static_cast<int64_t>(Below(origin.idle_since_ms.size()));
      Reap(tier, origin, std::next(origin.idle_since_ms.begin(), place)->first);
    }
  }

  void Upload(Tier& tier) {
    for (Origin& origin : tier.origins) {
      Free(origin);
      origin.whole = true;
    }
    tier.wanted = true;
  }

  // Of a list whose claim may have lapsed long ago. The table's epoch makes sure that a copy which
  // it counts is still there when the head moves.
  void Commit(Tier& tier, Origin& origin) {
    if (origin.stub && MayRelyOn(*origin.stub, StateOf(origin.stub->object.url))) {
      origin.examined = true;
    }
    Later([&] {
      if (origin.stub && (origin.examined || flaw_ == Flaw::kACommitTrustsAnyStub)) {
        tier.wanted = true;
      }
    });
  }

  void Write(Origin& origin) {
    if (!origin.whole || origin.stub || std::exchange(origin.busy, true)) return;
    const Stub stub{{ObjectIn("s3://bucket/file", NewName())}};
    // The bucket may lose an object for as long as the file is whole too.
    if (Below(10) > 0) bucket_.insert(stub.object.url);
    Later([&, stub] {
      SetStub(origin, stub);
      origin.busy = false;
    });
  }

  void Shed(Origin& origin) {
    if (!origin.stub) return;
    if (flaw_ == Flaw::kNoListingBeforeADrop ||
        MayRelyOn(*origin.stub, StateOf(origin.stub->object.url))) {
      Later([&, stub = origin.stub] { origin.whole = origin.whole && origin.stub != stub; });
    }
  }

  void HandOver(Origin& from, Origin& to) {
    if (!from.stub || to.stub || std::exchange(to.busy, true)) return;
    Later([&, stub = from.stub] {
      SetStub(to, stub);
      to.busy = false;
      if (!from.whole && from.stub == stub) Free(from);
    });
  }

  static void ReturnOldDisk(const Tier& tier, Origin& origin) {
    if (!tier.wanted && !origin.stub && !origin.busy) origin.stub = origin.on_old_disk;
  }

  void Borrow(Tier& tier, Origin& origin) {
    if (bucket_.empty() || origin.stub) return;
    const auto place = static_cast<int64_t>(Below(bucket_.size()));
    const Stub stub{{*std::next(bucket_.begin(), place), NewName()}};
    if (!stub.object.url.ends_with(".parquet") || std::exchange(origin.busy, true)) return;
    bucket_.insert(LoanMark(stub.object));
    Later([&, stub] {
      ObjectState state = StateOf(stub.object.url);
      if (flaw_ == Flaw::kReleaseIsHidden) state.released = false;
      SetStub(origin, stub);
      if (!IsLent(stub.object, state)) SetStub(origin, std::nullopt);
      tier.wanted = tier.wanted || origin.stub;
      origin.busy = false;
    });
  }

  std::optional<FileUse> UseOf(const Origin& origin) {
    if (Below(20) == 0)
      return flaw_ == Flaw::kSilenceIsConsent ? std::optional(FileUse()) : std::nullopt;
    FileUse use{.busy = origin.busy && flaw_ != Flaw::kBusyIsHidden,
                .stubbed = origin.stub.has_value(),
                .stub = origin.stub};
    for (const auto& [object, since_ms] : origin.idle_since_ms) {
      use.formers.push_back({object, now_ms_ - since_ms});
    }
    return use;
  }

  // Asks one origin after another, and goes on only if the object is to be let go.
  void Judge(Tier& tier, const ObjectName& object, TierUse use, int64_t began_ms,
             const Then& then) {
    if (use.origins.size() < tier.origins.size()) {
      use.origins.push_back(UseOf(tier.origins.at(use.origins.size())));
      return Later([=, this, &tier] { Judge(tier, object, use, began_ms, then); });
    }
    use.took_ms = now_ms_ - began_ms;
    if (FateOf(object, use, kGraceMs) == ObjectFate::kLetGo) Later(then);
  }

  void LetGo(const ObjectName& object) {
    if (object.loan.empty()) bucket_.insert(ReleaseMark(object.url));
    bucket_.erase(LoanMark(object));
    Later([this, object] { bucket_.erase(EndingMark(object)); });
  }

  void Reap(Tier& tier, Origin& origin, const ObjectName& object) {
    const Then finish = [this, &origin, object] {
      ObjectState state = StateOf(object.url);
      if (flaw_ == Flaw::kLoansAreHidden) state.loans.clear();
      if (!state.object) origin.idle_since_ms.erase(object);
      if (!MayDelete(state)) return;
      Later([this, object] {
        if (bucket_.erase(object.url) > 0) deleted_.insert(object.url);
        Later([this, object] { bucket_.erase(ReleaseMark(object.url)); });
      });
    };
    const Then let_go = [this, object, finish] {
      LetGo(object);
      Later(finish);
    };
    Judge(tier, object, {tier.wanted}, now_ms_, [this, &tier, object, let_go] {
      for (const ObjectName& name : ToEnd(object, StateOf(object.url), 0)) {
        bucket_.insert(EndingMark(name));
      }
      if (flaw_ == Flaw::kReleaseBetweenTheRounds) LetGo(object);
      if (flaw_ == Flaw::kOneRound) return let_go();
      Judge(tier, object, {tier.wanted}, now_ms_, let_go);
    });
  }

  std::mt19937_64 random_;
  const Flaw flaw_;
  const bool has_old_disks_;
  const uint64_t tier_count_;
  int64_t now_ms_ = 0;
  uint64_t names_ = 0;
  std::set<std::string> deleted_;
  std::multimap<int64_t, Then> steps_;
  std::set<std::string> bucket_;
  std::array<Tier, 2> tiers_;
};

TEST(BucketRulesTest, NoOrderOfStepsLosesAFile) {
  // Each repeat, as with --gtest_repeat, has other seeds.
  static uint64_t next_seed = 0;
  uint64_t deletions = 0;
  for (uint64_t i = 0; i < kSeeds; ++i) {
    Model model(++next_seed, Flaw::kNone);
    ASSERT_TRUE(model.Run()) << "seed " << next_seed;
    deletions += model.deletions();
  }
  EXPECT_GT(deletions, kSeeds);
}

class BucketFlawTest : public testing::TestWithParam<Flaw> {};

TEST_P(BucketFlawTest, LosesAFile) {
  const bool needs_old_disks =
      std::set{Flaw::kOneRound, Flaw::kACommitTrustsAnyStub, Flaw::kReleaseBetweenTheRounds}
          .contains(GetParam());
  uint64_t seed = needs_old_disks ? 2 : 3;
  while (seed <= kSeedsToFindAFlaw && Model(seed, GetParam()).Run()) seed += 3;
  EXPECT_LE(seed, kSeedsToFindAFlaw);
  RecordProperty("seed", std::to_string(seed));
}

INSTANTIATE_TEST_SUITE_P(Each, BucketFlawTest,
                         testing::Values(Flaw::kNamesAreReused, Flaw::kNoListingBeforeADrop,
                                         Flaw::kSilenceIsConsent, Flaw::kBusyIsHidden,
                                         Flaw::kOneRound, Flaw::kLoansAreHidden,
                                         Flaw::kReleaseIsHidden, Flaw::kACommitTrustsAnyStub,
                                         Flaw::kReleaseBetweenTheRounds));

TEST(BucketRulesTest, AnObjectOutlastsTheGraceAtEveryOriginAndARoundThatTookAsLong) {
  const ObjectName object{"s3://bucket/file/1-a.parquet"};
  const auto fate = [&](int64_t idle_ms, int64_t took_ms, bool wanted = false) {
    return FateOf(object, {wanted, {FileUse(), FileUse{.formers = {{object, idle_ms}}}}, took_ms},
                  kGraceMs);
  };
  EXPECT_EQ(fate(kGraceMs, 0), ObjectFate::kLetGo);
  EXPECT_EQ(fate(kGraceMs - 1, 0), ObjectFate::kKeep);
  EXPECT_EQ(fate(kGraceMs, kGraceMs), ObjectFate::kKeep);
  EXPECT_EQ(fate(kGraceMs, 0, /*wanted=*/true), ObjectFate::kKeep);
}

TEST(BucketRulesTest, ATakeoverEndsOnlyTheClaimsFromBeforeIt) {
  const std::string url = ObjectIn("s3://bucket/file", UniqueName(100, "a"));
  EXPECT_FALSE(MayDelete({}));
  EXPECT_FALSE(MayDelete({.released = true, .loans = {"by-hand"}}));
  const ObjectName own{url, UniqueName(150, "b")};
  const ObjectName older{url, UniqueName(160, "c")};
  const ObjectState state{.object = ListedObject{url},
                          .loans = {own.loan, older.loan, UniqueName(250, "d")}};
  EXPECT_EQ(ToEnd(own, state, 0), std::set{own});
  EXPECT_EQ(ToEnd(own, state, 200), (std::set{ObjectName{url}, own, older}));
  EXPECT_EQ(ToLetGo(own, state, 200), std::set{own});
  ObjectState marked = state;
  marked.ending = {"", own.loan, older.loan, UniqueName(250, "d")};
  EXPECT_EQ(ToLetGo(own, marked, 100), std::set{own});
  EXPECT_EQ(ToLetGo(own, marked, 200), (std::set{ObjectName{url}, own, older}));
}

}  // namespace
}  // namespace lacuna::origin
