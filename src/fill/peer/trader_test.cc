// One host's exchange, in a world that the test moves by hand.
#include "fill/peer/trader.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <numeric>

#include "base/result_testing.h"

namespace lacuna::fill::peer {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kPieces = 400;
constexpr uint64_t kPieceBytes = 100'000;

struct FakeLink final : Link {
  void Send(Message message) override { sent.push_back(std::move(message)); }
  void SendParcel(uint32_t /*stream*/, uint32_t /*piece*/, Parcel /*parcel*/) override {}
  void DropParcels(uint32_t /*stream*/) override {}
  void Close() override {}
  void Shun(const Error& /*why*/) override { shunned = true; }
  bool closed() const override { return false; }
  bool MayRead(const std::string& /*table*/) const override { return granted; }
  net::HostId host() const override { return 1; }
  bool same_site() const override { return true; }
  Duration round_trip() const override { return {}; }
  Deadline heard_at() const override { return {}; }

  template <typename Typed>
  std::vector<Typed> Take() {
    std::vector<Typed> taken;
    std::erase_if(sent, [&](const Message& message) {
      if (std::holds_alternative<Typed>(message)) taken.push_back(std::get<Typed>(message));
      return std::holds_alternative<Typed>(message);
    });
    return taken;
  }

  std::vector<Message> sent;
  bool granted = true;
  bool shunned = false;
};

// With one origin, whose requests are the `reads`.
struct FakeErrand final : Errand, net::Carrier {
  using Read = net::Carrier::Request;

  FakeErrand(const World& host, std::string_view name, bool tiny = false)
      : world(host), piece_bytes(tiny ? 100 : kPieceBytes) {
    std::vector<Digest> hashes;
    while (hashes.size() < (tiny ? 3 : kPieces))
      hashes.push_back(Sha256(std::format("{}{}", name, hashes.size())));
    list = std::make_shared<const Listing>("ticks", PieceKind::kChunk, std::move(hashes));
  }

  const ListingPtr& listing() const override { return list; }
  uint64_t length(uint32_t /*piece*/) const override { return piece_bytes; }
  bool ahead() const override { return is_ahead; }
  bool abandoned() const override { return false; }
  net::Carrier& carrier() override { return *this; }
  void Store(uint32_t /*piece*/, std::string /*bytes*/, Source source,
             std::function<void(const Status&)> then) override {
    if (source == Source::kOrigin) return then({});
    checks.push_back(std::move(then));
  }
  void End(const Status& status) override { outcome = status; }

  Deadline now() const override { return world.now(); }
  const Tuning& tuning() const override { return world.tuning(); }
  Duration RoundTrip() const override { return world.RoundTrip(); }
  // net/schedule/lanes_test.cc tests what follows a silence.
  Duration HedgeDelay() const override { return 1h; }
  void Locate(std::optional<Error> failure, std::stop_token /*stop*/,
              std::function<void(Result<net::Layout>)> then) override {
    if (failure) return then(*failure);
    if (!finds_origins) return;
    then(net::Layout{1, 1, {{0}}, std::vector<uint32_t>(list->size())});
  }
  void Send(Read read) override { reads.push_back(std::move(read)); }
  std::string NameOf(uint32_t /*piece*/) const override { return ""; }
  net::Repute ReputeOf(size_t /*origin*/) const override { return {}; }
  bool IsConnected(size_t /*origin*/) const override { return true; }
  void Rate(size_t /*origin*/, net::Rating /*rating*/) override {}
  void Suspect(size_t /*origin*/) override {}
  void SuspectConnections(Deadline /*silent_since*/) override {}
  void Report(size_t /*origin*/, uint32_t /*piece*/) override {}

  static void Deliver(const Read& read, uint32_t piece) {
    if (read.stop.stop_requested()) return;
    read.on_bytes(kPieceBytes);
    read.on_piece(piece, "");
  }
  void FailRead(Error error) { TakeRead().on_end({net::Outcome::Kind::kFinal, std::move(error)}); }
  Read TakeRead() {
    Read read = std::move(reads.front());
    reads.pop_front();
    return read;
  }
  void CompleteRead() {
    const Read read = TakeRead();
    for (const uint32_t piece : read.pieces) Deliver(read, piece);
    if (!read.stop.stop_requested()) read.on_end({});
  }

  const World& world;
  const uint64_t piece_bytes;
  ListingPtr list;
  bool is_ahead = false;
  bool finds_origins = true;
  std::deque<Read> reads;
  std::vector<std::function<void(const Status&)>> checks;
  std::optional<Status> outcome;
};

class TraderTest : public testing::Test, protected World {
 protected:
  void TearDown() override {
    for (const auto& errand : errands_) {
      errand->reads.clear();
      errand->checks.clear();
    }
  }

  const World& world() const { return *this; }
  Deadline now() const override { return now_; }
  uint32_t Crowd() const override { return crowd_; }
  Duration RoundTrip() const override { return distance_; }
  void Announce(const std::string& /*table*/, std::vector<uint64_t> /*keys*/, Duration /*distance*/,
                std::function<void(const Result<net::Introduction>&)> then) override {
    announcements_.push_back(std::move(then));
  }
  void CallSite(net::SiteCall /*call*/,
                std::function<void(const Result<net::Seating>&)> then) override {
    then(seating_);
  }
  void ListHeld(uint64_t /*first*/, uint64_t /*last*/,
                std::function<void(std::vector<uint64_t>)> /*take*/,
                std::function<void()> then) override {
    then();
  }
  void Connect(const net::Contact& /*contact*/, std::function<void(const LinkPtr&)> then) override {
    if (answers_dials_) then(link_);
  }
  void Look(const ListingPtr& /*listing*/,
            std::function<void(const std::vector<bool>&)> /*then*/) override {}
  void Load(const ListingPtr& /*listing*/, uint32_t /*piece*/, uint64_t /*size_guess*/,
            std::function<void(const std::optional<Parcel>&)> /*then*/) override {}

  FakeErrand& Start(std::string_view name = "a", bool ahead = false) {
    errands_.push_back(std::make_shared<FakeErrand>(world(), name));
    errands_.back()->is_ahead = ahead;
    trader_.Start(errands_.back());
    return *errands_.back();
  }

  FakeErrand& StartTiny() {
    trader_.Start(errands_.emplace_back(std::make_shared<FakeErrand>(world(), "tiny", true)));
    return *errands_.back();
  }

  // As on a host that is short of processor.
  void Crawl(Duration time) {
    for (const Deadline end = now_ + time; now_ < end; trader_.Tick()) now_ += 10 * Trader::kTick;
  }

  void Pass(Duration time) {
    for (const Deadline end = now_ + time; now_ < end; trader_.Tick()) now_ += Trader::kTick;
  }

  void Answer(const Result<net::Introduction>& reply) {
    ASSERT_FALSE(announcements_.empty());
    std::exchange(announcements_, {}).front()(reply);
  }

  // Introduces the one neighbour, which offers everything.
  void MeetHolder(uint32_t rank = 0) {
    Answer(net::Introduction{rank, {{1, {"holder", 1}}}});
    stream_ = link_->Take<Want>().at(0).stream;
    PieceSet all;
    while (all.size() < kPieces) all.push_back(static_cast<uint32_t>(all.size()));
    ASSERT_OK(trader_.OnMessage(link_, Offer{stream_, all}));
  }

  void DeliverRequested(FakeErrand& errand, const Status& check = {}) {
    for (const Request& request : link_->Take<Request>()) {
      trader_.OnParcel(link_, stream_, request.piece, "");
    }
    for (const auto& then : std::exchange(errand.checks, {})) then(check);
  }

  Deadline now_;
  uint32_t crowd_ = 0;
  Duration distance_{};
  net::Seating seating_;
  bool answers_dials_ = true;
  uint32_t stream_ = 0;
  std::vector<std::function<void(const Result<net::Introduction>&)>> announcements_;
  const std::shared_ptr<FakeLink> link_ = std::make_shared<FakeLink>();
  std::vector<std::shared_ptr<FakeErrand>> errands_;
  Trader trader_{*this, {}, 1};
};

class FarTraderTest : public TraderTest {
 protected:
  // The one other host keeps the site's index.
  FakeErrand& StartAtSite() {
    distance_ = 80ms;
    seating_ = {.self = {2, {"self", 1}},
                .number = 1,
                .period = 1h,
                .routes = {kOther},
                .seats = {{.direct = true}}};
    return Start();
  }

  // Says the same of every piece that it has been asked about.
  void AnswerAll(site::Finding::State state) {
    AnswerEach([&](const site::Ask& /*ask*/) { return state; });
  }
  void AnswerEach(const std::function<site::Finding::State(const site::Ask&)>& state) {
    for (const SiteNote& sent : link_->Take<SiteNote>()) {
      const site::Note note = *site::DecodeNote(sent.bytes);
      site::Note reply{site::Signal::kPong};
      if (const auto* ask = std::get_if<site::Ask>(&note.body)) {
        reply.body =
            site::Answer{.id = ask->id,
                         .sources = {kOther},
                         .findings = std::vector(ask->keys.size(), site::Finding{state(*ask), 1})};
      }
      ASSERT_OK(trader_.OnMessage(link_, SiteNote{site::EncodeNote(reply)}));
    }
  }

  // How long the fill takes, if the origins answer at once.
  Duration Finish(FakeErrand& errand, const std::function<void()>& each_tick) {
    const Deadline began = now_;
    while (!errand.outcome) {
      each_tick();
      Pass(10ms);
      while (!errand.reads.empty()) errand.CompleteRead();
    }
    EXPECT_TRUE(errand.outcome.value().ok());
    return now_ - began;
  }

  static inline const net::Contact kOther{1, {"other", 1}};

  static PieceSet All() {
    PieceSet all(kPieces);
    std::iota(all.begin(), all.end(), 0);
    return all;
  }
};

TEST_F(FarTraderTest, ItReadsOnlyWhatTheKeeperGivesItAndTellsNoOrigin) {
  const FakeErrand& errand = StartAtSite();
  AnswerAll(site::Finding::State::kComing);
  Pass(100ms);
  EXPECT_TRUE(errand.reads.empty());
  AnswerAll(site::Finding::State::kYours);
  EXPECT_FALSE(errand.reads.empty());
  EXPECT_TRUE(announcements_.empty());
}

TEST_F(FarTraderTest, AClaimIsRenewedWhileItsPiecesAreRead) {
  StartAtSite();
  AnswerAll(site::Finding::State::kYours);
  Pass(250ms);
  EXPECT_TRUE(std::ranges::any_of(link_->Take<SiteNote>(), [](const SiteNote& sent) {
    const site::Note note = *site::DecodeNote(sent.bytes);
    const auto* tell = std::get_if<site::Tell>(&note.body);
    return tell != nullptr && tell->news == site::Tell::News::kFetching;
  }));
}

TEST_F(FarTraderTest, AHolderThatHasEvictedIsReportedAtOnce) {
  StartAtSite();
  AnswerAll(site::Finding::State::kHeld);
  now_ += 1ms;
  ASSERT_OK(trader_.OnMessage(link_, Offer{link_->Take<Want>().at(0).stream}));
  const site::Note note = *site::DecodeNote(link_->Take<SiteNote>().at(0).bytes);
  EXPECT_EQ(std::get<site::Ask>(note.body).lacking, std::vector{kOther.host});
  EXPECT_EQ(std::get<site::Ask>(note.body).keys.size(), kPieces);
}

TEST_F(FarTraderTest, SoIsOneThatEvictsAfterItsOffer) {
  StartAtSite();
  AnswerAll(site::Finding::State::kHeld);
  const uint32_t stream = link_->Take<Want>().at(0).stream;
  ASSERT_OK(trader_.OnMessage(link_, Offer{stream, All()}));
  for (auto asked = link_->Take<Request>(); !asked.empty(); asked = link_->Take<Request>()) {
    for (const Request& request : asked) {
      ASSERT_OK(trader_.OnMessage(link_, Decline{stream, request.piece, false}));
    }
  }
  const site::Note note = *site::DecodeNote(link_->Take<SiteNote>().at(0).bytes);
  EXPECT_EQ(std::get<site::Ask>(note.body).lacking, std::vector{kOther.host});
}

TEST_F(FarTraderTest, AHolderThatTurnsItAwayIsOutrunAndNotWaitedForAgain) {
  std::vector<Duration> waits;
  while (waits.size() < 2) {
    FakeErrand& errand = StartAtSite();
    AnswerAll(site::Finding::State::kHeld);
    const uint32_t stream = link_->Take<Want>().at(0).stream;
    ASSERT_OK(trader_.OnMessage(link_, Offer{stream, All()}));
    waits.push_back(Finish(errand, [&] {
      for (const Request& request : link_->Take<Request>()) {
        ASSERT_OK(trader_.OnMessage(link_, Decline{stream, request.piece, true}));
      }
    }));
  }
  EXPECT_LT(waits[0], 500ms);
  EXPECT_LT(waits[1], 100ms);
}

TEST_F(FarTraderTest, ItTakesOverClaimsThatBringFarLessThanItsOwnReadsDid) {
  Finish(StartAtSite(), [&] { AnswerAll(site::Finding::State::kYours); });
  const auto refer_to_fetcher = [&] {
    AnswerEach([](const site::Ask& ask) {
      return ask.overdue_ms > 0 ? site::Finding::State::kYours : site::Finding::State::kComing;
    });
  };
  const Duration wait = Finish(StartAtSite(), refer_to_fetcher);
  EXPECT_GT(wait, 500ms);
  EXPECT_LT(wait, 840ms);
}

TEST_F(FarTraderTest, AKeeperThatHangsCostsAMoment) {
  EXPECT_LT(Finish(StartAtSite(), [] {}), 600ms);
}

TEST_F(FarTraderTest, AKeeperThatPromisesEverythingInVainCostsSeconds) {
  EXPECT_LT(Finish(StartAtSite(), [&] { AnswerAll(site::Finding::State::kComing); }), 10s);
}

TEST_F(FarTraderTest, AClaimFromAHostOfTheLastReleaseIsPassedOver) {
  StartAtSite();
  EXPECT_OK(trader_.OnMessage(link_, SiteClaim{1, 0, All()}));
  EXPECT_FALSE(trader_.OnMessage(link_, SiteNote{"nonsense"}).ok());
}

TEST_F(FarTraderTest, ALoneHostReadsEverythingAtOnceOnMoreLanesTheFartherItIs) {
  size_t nearer_lanes = 1;
  for (const Duration distance : {80ms, 160ms}) {
    distance_ = distance;
    const FakeErrand& errand = Start(std::to_string(distance.count()));
    PieceSet asked;
    for (const FakeErrand::Read& read : errand.reads) {
      asked.insert(asked.end(), read.pieces.begin(), read.pieces.end());
    }
    std::ranges::sort(asked);
    EXPECT_EQ(asked, All());
    EXPECT_GT(errand.reads.size(), nearer_lanes);
    nearer_lanes = errand.reads.size();
  }
}

TEST_F(TraderTest, AQuickFillIsOneReadAndTellsNobody) {
  FakeErrand& errand = Start();
  ASSERT_EQ(errand.reads.size(), 1);
  EXPECT_EQ(errand.reads[0].pieces.size(), kPieces);
  Pass(10ms);
  errand.CompleteRead();
  EXPECT_TRUE(errand.outcome.value().ok());
  Pass(1s);
  EXPECT_TRUE(announcements_.empty());
  EXPECT_FALSE(trader_.busy());
}

TEST_F(TraderTest, ASmallCrowdTriesTheOriginsFirstAndIgnoresCompanyWhileTheyKeepUp) {
  crowd_ = 6;
  FakeErrand& errand = Start();
  ASSERT_OK(trader_.OnMessage(link_, Want{1, "ticks", PieceKind::kChunk, errand.list->id()}));
  for (const uint32_t piece : errand.reads.at(0).pieces) {
    if (piece % 20 == 0) Pass(10ms);
    FakeErrand::Deliver(errand.reads[0], piece);
  }
  EXPECT_TRUE(errand.outcome.value().ok());
  EXPECT_TRUE(announcements_.empty());
  EXPECT_TRUE(link_->Take<Want>().empty());
}

TEST_F(TraderTest, AReadThatFlowsAndWillSoonEndIsNotRaced) {
  FakeErrand& errand = Start();
  for (const uint32_t piece : errand.reads.at(0).pieces) {
    if (piece % (kPieces / 40) == 0) Pass(10ms);
    if (!announcements_.empty()) MeetHolder();
    FakeErrand::Deliver(errand.reads[0], piece);
  }
  EXPECT_NE(stream_, 0);
  EXPECT_TRUE(link_->Take<Request>().empty());
  EXPECT_TRUE(errand.outcome.value().ok());
}

TEST_F(TraderTest, EvenTheSecondOfACrowdAsksFirstAndReadsALittle) {
  crowd_ = 1;
  const auto errand = errands_.emplace_back(std::make_shared<FakeErrand>(world(), "a"));
  errand->list =
      std::make_shared<const Listing>("ticks", PieceKind::kFooter, errand->list->hashes());
  trader_.Start(errand);
  EXPECT_EQ(announcements_.size(), 1);
  EXPECT_LT(errand->reads.at(0).pieces.size(), kPieces / 10);
}

TEST_F(TraderTest, AnOfferThatIsNotKeptLeavesTheOriginsReadAlone) {
  FakeErrand& errand = Start();
  Pass(60ms);
  MeetHolder();
  for (int round = 0; round < 100; ++round) {
    Pass(20ms);
    for (const Request& request : link_->Take<Request>()) {
      ASSERT_OK(trader_.OnMessage(link_, Decline{stream_, request.piece, false}));
    }
  }
  ASSERT_EQ(errand.reads.size(), 1);
  errand.CompleteRead();
  EXPECT_TRUE(errand.outcome.value().ok());
}

TEST_F(TraderTest, ANeighbourThatDeliversTakesOverFromASlowOrigin) {
  FakeErrand& errand = Start();
  Pass(60ms);
  MeetHolder();
  for (int round = 0; round < 100 && !errand.outcome; ++round) {
    Pass(20ms);
    DeliverRequested(errand);
  }
  EXPECT_TRUE(errand.outcome.value().ok());
  for (const FakeErrand::Read& read : errand.reads) EXPECT_TRUE(read.stop.stop_requested());
}

TEST_F(TraderTest, InACrowdAHostAsksFirstAndReadsAtOnceIfNobodySharesItsPieces) {
  crowd_ = 200;
  FakeErrand& errand = Start();
  EXPECT_TRUE(errand.reads.empty());
  Answer(net::Introduction());
  EXPECT_EQ(errand.reads.at(0).pieces.size(), kPieces);
  EXPECT_FALSE(errand.reads[0].spare);
}

TEST_F(TraderTest, AnOriginOfAnotherReleaseCostsOnlyTheIntroduction) {
  crowd_ = 200;
  FakeErrand& errand = Start();
  Answer(Fail(Code::kInvalid, Reason::kUnknownFormat, "upgrade"));
  errand.CompleteRead();
  EXPECT_TRUE(errand.outcome.value().ok());
}

TEST_F(TraderTest, InACrowdAnOriginThatNeverIntroducesCostsAMoment) {
  crowd_ = 2000;
  FakeErrand& errand = Start();
  Pass(600ms);
  EXPECT_EQ(errand.reads.at(0).pieces.size(), kPieces);
}

TEST_F(TraderTest, InACrowdContactsThatNeverAnswerCostAMoment) {
  crowd_ = 200;
  answers_dials_ = false;
  FakeErrand& errand = Start();
  Answer(net::Introduction{200, {{1, {"paused", 1}}}});
  Pass(600ms);
  EXPECT_EQ(errand.reads.at(0).pieces.size(), kPieces);
}

TEST_F(TraderTest, InACrowdANeighbourThatFallsSilentCostsAMoment) {
  crowd_ = 200;
  FakeErrand& errand = Start();
  MeetHolder(200);
  EXPECT_FALSE(link_->Take<Request>().empty());
  Pass(120ms);
  while (!errand.outcome) errand.CompleteRead();
  EXPECT_TRUE(errand.outcome->ok());
}

TEST_F(TraderTest, ALiarIsShunnedAndItsPiecesComeFromTheOrigins) {
  crowd_ = 200;
  FakeErrand& errand = Start();
  MeetHolder(200);
  DeliverRequested(errand, Fail(Code::kCorrupt, Reason::kHashMismatch, "no"));
  EXPECT_TRUE(link_->shunned);
  Pass(10ms);
  EXPECT_EQ(errand.reads.at(0).pieces.size(), kPieces);
}

TEST_F(TraderTest, PiecesThatNobodyAskedForBreakTheProtocol) {
  Start();
  Pass(60ms);
  MeetHolder();
  EXPECT_FALSE(trader_.ParcelBytesMax(*link_, stream_, 0).ok());
  EXPECT_FALSE(trader_.OnMessage(link_, Decline{stream_, 0, false}).ok());
  EXPECT_FALSE(trader_.OnMessage(link_, Offer{stream_, {kPieces}}).ok());
}

TEST_F(TraderTest, AHostWithoutAGrantHearsNothingOfTheTable) {
  link_->granted = false;
  const FakeErrand& errand = Start();
  Pass(60ms);
  Answer(net::Introduction{0, {{1, {"outsider", 1}}}});
  EXPECT_TRUE(link_->sent.empty());
  ASSERT_OK(trader_.OnMessage(link_, Want{1, "ticks", PieceKind::kChunk, errand.list->id()}));
  EXPECT_TRUE(link_->sent == std::vector<Message>{Closed{1}});
}

TEST_F(TraderTest, AFillFailsWithTheOriginsErrorOnceNoNeighbourHelps) {
  FakeErrand& errand = Start();
  errand.FailRead(Fail(Code::kUnavailable, Reason::kOriginsUnreachable, "down"));
  Pass(10ms);
  MeetHolder();
  DeliverRequested(errand);
  Pass(1500ms);
  EXPECT_FALSE(errand.outcome);
  errand.FailRead(Fail(Code::kUnavailable, Reason::kOriginsUnreachable, "still down"));
  Pass(1500ms);
  EXPECT_EQ(errand.outcome.value().error().message, "still down");
}

TEST_F(TraderTest, AFillThatCanAskNobodyEndsAfterMinutes) {
  const auto errand = errands_.emplace_back(std::make_shared<FakeErrand>(world(), "a"));
  errand->finds_origins = false;
  trader_.Start(errand);
  Pass(2min);
  EXPECT_FALSE(errand->outcome);
  Pass(2min);
  EXPECT_EQ(errand->outcome.value().error().reason, Reason::kTimeout);
}

TEST_F(TraderTest, AFillAheadGivesWayToAQueryUntilThatEndsOrItIsPromoted) {
  FakeErrand& ahead = Start("ahead", true);
  Answer(net::Introduction());
  EXPECT_TRUE(ahead.reads.at(0).spare);
  FakeErrand& query = Start("query");
  Pass(10ms);
  EXPECT_TRUE(ahead.TakeRead().stop.stop_requested());
  Pass(100ms);
  EXPECT_TRUE(ahead.reads.empty());
  query.CompleteRead();
  Pass(10ms);
  EXPECT_EQ(ahead.reads.at(0).pieces.size(), kPieces);

  ahead.is_ahead = false;
  Pass(10ms);
  EXPECT_TRUE(ahead.TakeRead().stop.stop_requested());
  EXPECT_FALSE(ahead.reads.at(0).spare);
}

TEST_F(TraderTest, WithPeersOffNothingIsAnnouncedEvenInACrowd) {
  crowd_ = 200;
  Trader alone(*this, {.enabled = false}, 1);
  const auto errand = errands_.emplace_back(std::make_shared<FakeErrand>(world(), "a"));
  alone.Start(errand);
  now_ += 1s;
  alone.Tick();
  EXPECT_TRUE(announcements_.empty());
  errand->FailRead(Fail(Code::kOverloaded, Reason::kOverloaded, "busy"));
  EXPECT_EQ(errand->outcome.value().error().reason, Reason::kOverloaded);
}

TEST_F(TraderTest, AHostThatIsBehindDialsNobodyForATinyList) {
  crowd_ = 500;
  const FakeErrand& errand = StartTiny();
  EXPECT_FALSE(errand.reads.empty());
  Crawl(3s);
  EXPECT_TRUE(announcements_.empty());
  Pass(1s);
  EXPECT_EQ(announcements_.size(), 1);
}

}  // namespace
}  // namespace lacuna::fill::peer
