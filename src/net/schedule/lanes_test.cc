// The origins' side of a download, with a clock and origins that the test moves by hand.
#include "net/schedule/lanes.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <list>

namespace lacuna::net {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kPieces = 15;  // Few enough for one origin.
constexpr uint64_t kPieceBytes = 100'000;
constexpr double kFast = 50e6;

class LanesTest : public testing::Test, protected Carrier {
 protected:
  struct Origin {
    double bytes_per_second = kFast;
    bool fails = false;
    int requests = 0;
    Repute repute;
  };
  struct Reply {
    Request request;
    size_t pieces_sent = 0;
    double bytes = 0;
  };

  Deadline now() const override { return now_; }
  const Tuning& tuning() const override { return tuning_; }
  Duration RoundTrip() const override { return round_trip_; }
  Duration HedgeDelay() const override { return tuning_.hedge_delay; }
  void Locate(std::optional<Error> failure, std::stop_token /*stop*/,
              std::function<void(Result<Layout>)> then) override {
    if (failure) return then(*failure);
    then(Layout{3, 3, {{0, 1, 2}}, std::vector<uint32_t>(kPieces), true});
  }
  void Send(Request request) override {
    ++origins_[request.origin].requests;
    replies_.push_back({std::move(request)});
  }
  std::string NameOf(uint32_t /*piece*/) const override { return "file"; }
  Repute ReputeOf(size_t origin) const override { return origins_[origin].repute; }
  bool IsConnected(size_t origin) const override { return origin == 0; }  // So it is asked first.
  void Rate(size_t origin, Rating rating) override { origins_[origin].repute.rating = rating; }
  void Suspect(size_t origin) override { origins_[origin].repute.suspect = true; }
  void SuspectConnections(Deadline /*silent_since*/) override {}
  void Report(size_t /*origin*/, uint32_t /*piece*/) override {}

  void Start(bool spare = false) {
    lanes_.Take(wants_.WantedExcept(wants_.NoPieces()), {true, spare});
  }

  // Stops early once every piece is stored.
  void Pass(Duration time) {
    for (const Deadline end = now_ + time; now_ < end && wants_.missing() > 0;) {
      now_ += kTick;
      replies_.remove_if([](const Reply& reply) { return reply.request.stop.stop_requested(); });
      const double share = link_bytes_per_second_ / static_cast<double>(replies_.size());
      auto reply = replies_.begin();
      for (size_t left = replies_.size(); left > 0; --left) Move(*reply++, share);
      lanes_.Tick(company_);
    }
  }

  void Move(Reply& reply, double share) {
    const Request& request = reply.request;
    const Origin& origin = origins_[request.origin];
    const auto live = [&] { return !request.stop.stop_requested(); };
    if (live() && origin.fails) request.on_end({Outcome::Kind::kFailed, Silence()});
    const double bytes = std::min(share, origin.bytes_per_second) * Seconds(kTick);
    if (!live() || bytes == 0 || request.held()) return;
    request.on_bytes(static_cast<uint64_t>(bytes));
    bytes_sent_ += bytes;
    for (reply.bytes += bytes; live() && reply.bytes >= kPieceBytes; reply.bytes -= kPieceBytes) {
      request.on_piece(request.pieces[reply.pieces_sent++], std::string(kPieceBytes, 0));
      if (live() && reply.pieces_sent == request.pieces.size()) request.on_end({});
    }
  }

  void Store(uint32_t piece, const std::string& /*bytes*/,
             std::function<void(const Status&)> then) {
    unstored_.emplace_back([this, piece, then = std::move(then)] {
      then({});
      wants_.Store(piece);
    });
    if (!disk_hangs_) StoreAll();
  }
  void StoreAll() {
    for (const auto& store : std::exchange(unstored_, {})) store();
  }

  static Error Silence() { return Fail(Code::kUnavailable, Reason::kTimeout, "silent"); }
  int Requests() const {
    return origins_[0].requests + origins_[1].requests + origins_[2].requests;
  }

  Deadline now_ = Deadline(1h);
  Tuning tuning_;
  Duration round_trip_{};
  std::array<Origin, 3> origins_;
  double link_bytes_per_second_ = kFast;
  bool disk_hangs_ = false;
  Lanes::Company company_;
  double bytes_sent_ = 0;
  std::list<Reply> replies_;
  std::vector<std::function<void()>> unstored_;
  std::minstd_rand random_{1};  // NOLINT(cert-*)
  Wants wants_{std::vector<uint64_t>(kPieces, kPieceBytes), random_};
  Lanes lanes_{*this, wants_, random_, {std::bind_front(&LanesTest::Store, this), [] {}}};
};

TEST_F(LanesTest, ASilentOriginCostsOnePatienceAndIsSuspected) {
  origins_[0].bytes_per_second = 0;
  Start();
  Pass(250ms);
  EXPECT_EQ(wants_.missing(), 0);
  EXPECT_EQ(Requests(), 2);
  EXPECT_TRUE(origins_[0].repute.suspect);
}

TEST_F(LanesTest, PatienceGrowsWithTheRoundTrip) {
  round_trip_ = 150ms;
  origins_[0].bytes_per_second = 0;
  lanes_.Take(wants_.WantedExcept(wants_.NoPieces()), {.whole = false});
  Pass(4 * round_trip_);
  EXPECT_EQ(Requests(), 1);
  Pass(2 * round_trip_);
  EXPECT_EQ(wants_.missing(), 0);
}

TEST_F(LanesTest, FromAfarEvenASmallReadUsesEveryCopy) {
  round_trip_ = 150ms;
  Start();
  for (const Origin& origin : origins_) EXPECT_EQ(origin.requests, 1);
}

TEST_F(LanesTest, OriginsWhoseManyLanesAllFallSilentAreEachAskedOnceMore) {
  for (Origin& origin : origins_) origin.bytes_per_second = 0;
  for (uint32_t piece = 0; piece < 12; ++piece) lanes_.Take({piece}, {.whole = false});
  ASSERT_EQ(Requests(), 12);
  Pass(5s);
  EXPECT_GT(Requests(), 12);
  EXPECT_LE(Requests(), 15);
}

TEST_F(LanesTest, APieceWhoseOwnersAreAllSilentOnOtherLanesWaitsForThem) {
  for (Origin& origin : origins_) origin.bytes_per_second = 0;
  for (uint32_t piece = 0; piece < 12; ++piece) lanes_.Take({piece}, {.whole = false});
  Pass(HedgeDelay() * 3 / 2);  // Silent, and not yet for long enough to be dialled again.
  lanes_.Take({12}, {.whole = false});
  EXPECT_FALSE(lanes_.TakeFailure());
  EXPECT_TRUE(lanes_.due(12));
  for (Origin& origin : origins_) origin.bytes_per_second = kFast;
  Pass(30s);
  EXPECT_FALSE(lanes_.TakeFailure());
  EXPECT_TRUE(wants_.stored(12));
}

TEST_F(LanesTest, AStallOfThisNodeLowersNoOriginsRating) {
  link_bytes_per_second_ = 2e6;
  Start();
  Pass(2 * kTick);
  now_ += 5s;
  while (!origins_[0].repute.rating.sustained && wants_.missing() > 0) Pass(kTick);
  EXPECT_GT(origins_[0].repute.rating.bytes_per_second, 1e6);
}

TEST_F(LanesTest, AStallOfThisNodeIsNotASilence) {
  Start();
  now_ += 5s;
  lanes_.Tick({});
  EXPECT_EQ(Requests(), 1);
}

TEST_F(LanesTest, CrawlingOriginsAreTriedAgainstEveryOther) {
  origins_[0].bytes_per_second = origins_[1].bytes_per_second = 20e3;
  Start();
  Pass(1s);
  EXPECT_EQ(wants_.missing(), 0);
  EXPECT_TRUE(origins_[0].repute.suspect);
}

TEST_F(LanesTest, OurOwnSlowLinkCostsOneShortTrialOfEachOrigin) {
  link_bytes_per_second_ = 200e3;
  Start();
  Pass(20s);
  EXPECT_EQ(wants_.missing(), 0);
  EXPECT_EQ(Requests(), 3);
  EXPECT_LT(bytes_sent_, 1.05 * kPieces * kPieceBytes);
  EXPECT_FALSE(origins_[0].repute.suspect);
}

TEST_F(LanesTest, WhileNeighboursFillTheLinkItPutsUpWithSlownessButNotWithSilence) {
  company_ = {.proven = true, .bytes_per_second = kFast};
  origins_[0].bytes_per_second = 300e3;
  lanes_.Take(wants_.WantedExcept(wants_.NoPieces()), {.whole = false});
  Pass(2s);
  origins_[0].bytes_per_second = 0;
  Pass(1s);
  EXPECT_EQ(Requests(), 1);
  Pass(300ms);
  EXPECT_EQ(wants_.missing(), 0);
}

TEST_F(LanesTest, HungryNeighboursGetALatePieceFirstAndTheLaneIsCutWhenTheyHaveMost) {
  company_ = {.proven = true, .hungry = true, .bytes_per_second = kFast};
  origins_[0].bytes_per_second = 100e3;
  origins_[1].repute.rating = {kFast, now_};
  lanes_.Take(wants_.WantedExcept(wants_.NoPieces()), {.whole = false});
  EXPECT_FALSE(wants_.wanted(kPieces - 1));
  Pass(300ms);
  for (uint32_t piece = 1; piece < kPieces; ++piece) {
    EXPECT_TRUE(wants_.wanted(piece));
    wants_.Store(piece);
  }
  Pass(kTick);
  EXPECT_EQ(lanes_.size(), 0);
  EXPECT_FALSE(lanes_.due(0));
  EXPECT_EQ(Requests(), 1);
  EXPECT_TRUE(origins_[0].repute.suspect);
}

TEST_F(LanesTest, ALaneThatNeighboursOvertakeWhileAllOriginsAreSilentBlocksNoLaterOne) {
  company_ = {.proven = true, .bytes_per_second = kFast};
  for (Origin& origin : origins_) origin.bytes_per_second = 0;
  lanes_.Take(wants_.WantedExcept(wants_.NoPieces()), {.whole = false});
  Pass(2min);
  ASSERT_TRUE(lanes_.blocked());
  for (uint32_t piece = 1; piece < kPieces; ++piece) wants_.Store(piece);
  Pass(1s);
  EXPECT_EQ(lanes_.size(), 0);
  EXPECT_FALSE(lanes_.due(0));
  EXPECT_FALSE(lanes_.blocked());
}

TEST_F(LanesTest, NoSilenceExcludesAnOriginForTheRestOfARead) {
  origins_[0].fails = true;
  origins_[1].fails = true;
  origins_[2] = {.bytes_per_second = 2e6, .fails = true};
  Start();
  while (origins_[0].requests < 2) Pass(kTick);
  origins_[2].fails = false;
  while (wants_.missing() > kPieces / 2) Pass(kTick);
  origins_[0].fails = false;
  origins_[2].fails = true;
  Pass(1s);
  EXPECT_EQ(wants_.missing(), 0);
}

TEST_F(LanesTest, ItGivesUpOnceEveryOriginHasFailedTwiceAndCanBeginAfresh) {
  for (Origin& origin : origins_) origin.fails = true;
  Start();
  Pass(1s);
  EXPECT_EQ(Requests(), 6);
  EXPECT_EQ(lanes_.TakeFailure().value_or(Error()).reason, Reason::kOriginsUnreachable);
  origins_[1].fails = false;
  Start();
  Pass(1s);
  EXPECT_EQ(wants_.missing(), 0);
}

TEST_F(LanesTest, ADiskThatHangsBoundsMemoryAndBlamesNoOrigin) {
  tuning_.checking_bytes_max = 3 * kPieceBytes;
  origins_[0].bytes_per_second = 10e6;
  disk_hangs_ = true;
  Start();
  Pass(10s);
  EXPECT_EQ(unstored_.size(), 4);
  disk_hangs_ = false;
  StoreAll();
  Pass(1s);
  EXPECT_EQ(wants_.missing(), 0);
  EXPECT_EQ(Requests(), 1);
}

}  // namespace
}  // namespace lacuna::net
