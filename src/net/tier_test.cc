// A Tier against mock origins, over real TLS.
#include "net/tier.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/mutex.h"
#include "base/result_testing.h"
#include "net/net_testing.h"
#include "net/placement.h"
#include "net/seeds_wire.h"
#include "net/tier/mock_origin_testing.h"
#include "net/transport/race.h"
#include "net/wellness_wire.h"

namespace lacuna::net {
namespace {

using namespace std::chrono_literals;
using Reply = Faults::Reply;

Faults Paused() { return {.delay = 1h}; }
Faults Refusing(Code code, Reason::Known reason, size_t times = SIZE_MAX) {
  return {.refusal = Fail(code, reason, "refused: {}", Reason(reason).name()),
          .refusals_max = times};
}

// Keeps real time, except that a stall of the test's own process counts for next to nothing. It
// would otherwise pass for an origin's silence.
class StallProofTimer final : public Timer {
 public:
  Deadline Now() const override {
    const MutexLock lock(mutex_);
    const Deadline before = std::exchange(real_, Clock::now());
    return now_ += std::min(real_ - before, 2 * kStep);
  }
  Task<bool> Wait(const Signal& signal, Deadline deadline) override {
    for (Deadline now = Now(); now < deadline; now = Now()) {
      const bool notified = co_await signal.Wait(After(std::min(deadline - now, kStep)));
      if (notified) co_return true;
    }
    co_return false;
  }

 private:
  static constexpr Duration kStep = 25ms;

  mutable Mutex mutex_;
  mutable Deadline real_ LACUNA_GUARDED_BY(mutex_) = Clock::now();
  mutable Deadline now_ LACUNA_GUARDED_BY(mutex_) = Clock::now();
};

class TierTest : public testing::Test {
 protected:
  void StartTier(size_t count) {
    Grow(count);
    options_.seeds = {origins_.front()->address()};
    NewClient();
  }

  void Grow(size_t count) {
    while (origins_.size() < count) {
      origins_.push_back(std::make_unique<MockOrigin>(origin_tls_));
      membership_.members.push_back({origins_.back()->address().ToString()});
    }
    ++membership_.revision;
    for (const auto& origin : origins_) origin->Set(membership_);
  }

  void NewClient() { tier_ = std::make_unique<Tier>(options_); }

  std::vector<MockOrigin*> Rank(const Digest& blob) const {
    const Placement placement(membership_.members);
    std::vector<MockOrigin*> rank;
    for (const size_t member : placement.Rank(blob)) {
      for (const auto& origin : origins_) {
        if (origin->address().ToString() == placement.members()[member].address) {
          rank.push_back(origin.get());
        }
      }
    }
    return rank;
  }

  // Makes a file of `chunks` ranges, and stores it at these places in its ranking.
  Digest AddFile(size_t chunks, size_t chunk_bytes, const std::vector<size_t>& places = {0, 1, 2}) {
    const std::string bytes = RandomBytes(chunks * chunk_bytes);
    const Digest id = Sha256(bytes);
    files_[id] = bytes;
    for (const size_t place : places) Rank(id).at(place)->Store(id, bytes);
    for (size_t i = 0; i < chunks; ++i) ranges_.push_back({id, i * chunk_bytes, chunk_bytes});
    return id;
  }

  // Reads every range, and checks that each right one was offered exactly once.
  Status ReadAll(const Limit& limit = {}) {
    std::vector<int> accepted(ranges_.size());
    const auto sink = [&](size_t index, std::string bytes) -> Status {
      const FileRange& range = ranges_[index];
      EXPECT_EQ(bytes.size(), range.length);
      if (bytes != std::string_view(files_[range.file]).substr(range.offset, range.length)) {
        return Fail(Code::kCorrupt, Reason::kBadChunk, "bad chunk");
      }
      ++accepted[index];
      return {};
    };
    LACUNA_TRY(tier_->ReadChunks("ticks", ranges_, sink, limit));
    EXPECT_EQ(accepted, std::vector<int>(ranges_.size(), 1));
    return {};
  }

  Result<std::vector<std::string>> GetMetadata(std::span<const BlobId> blobs,
                                               const Limit& limit = {}) {
    std::vector<std::string> items(blobs.size());
    const auto keep = [&](size_t index, std::string bytes) {
      items[index] = std::move(bytes);
      return Status();
    };
    LACUNA_TRY(tier_->GetMetadata("ticks", blobs, keep, limit));
    return items;
  }

  // Makes a new client whose one open connection, and so its first choice, is `origin`.
  void Prefer(MockOrigin& origin) {
    options_.seeds = {origin.address()};
    NewClient();
    ASSERT_OK(tier_->GetMembership());
  }

  Status Put(const std::string& bytes) {
    return tier_->PutFile("ticks", Sha256(bytes), bytes.size(),
                          [&](uint64_t offset, std::span<char> buffer) {
                            bytes.copy(buffer.data(), buffer.size(), offset);
                            return Status();
                          });
  }

  std::vector<size_t> PlacesOf(const Digest& blob) const {
    std::vector<size_t> places;
    for (size_t place = 0; place < origins_.size(); ++place) {
      if (Rank(blob)[place]->Has(blob)) places.push_back(place);
    }
    return places;
  }

  size_t CountCalls(Call call) const {
    size_t count = 0;
    for (const auto& origin : origins_) count += origin->Calls(call).size();
    return count;
  }

  TestAuthority authority_;
  std::shared_ptr<TlsContext> origin_tls_ = authority_.Issue(Role::kOrigin, "origin");
  StallProofTimer timer_;
  // Only going round an origin, never waiting it out, can pass a test.
  TierOptions options_{
      .tls = authority_.Issue(Role::kPublisher, "client"), .stall_timeout = 1h, .timer = &timer_};
  Membership membership_;
  std::vector<std::unique_ptr<MockOrigin>> origins_;
  std::unique_ptr<Tier> tier_;
  std::map<Digest, std::string> files_;
  std::vector<FileRange> ranges_;
};

// The head.

TEST_F(TierTest, LatestGoesRoundAnyOneBadOrigin) {
  StartTier(3);
  for (const Faults& faults :
       {Paused(), Faults{.reply = Reply::kErrorPage}, Faults{.reply = Reply::kCut},
        Refusing(Code::kUnavailable, Reason::kCatalogUnavailable),
        Refusing(Code::kOverloaded, Reason::kOverloaded)}) {
    origins_[0]->Set(Faults{});
    Prefer(*origins_[0]);
    origins_[0]->Set(faults);
    EXPECT_OK(tier_->Latest("ticks", {}, {After(30s)}));
  }
  origins_[0]->Kill();
  EXPECT_OK(tier_->Latest("ticks", {}, {After(30s)}));
}

TEST_F(TierTest, PausedOriginIsAskedOnlyOnce) {
  StartTier(3);
  Prefer(*origins_[0]);
  origins_[0]->Set(Paused());
  for (int i = 0; i < 10; ++i) ASSERT_OK(tier_->Latest("ticks", {}));
  EXPECT_EQ(origins_[0]->Calls(Call::kHead).size(), 1);
}

TEST_F(TierTest, LatestFindsTheOneOriginOf48ThatAnswers) {
  StartTier(48);
  ASSERT_OK(tier_->GetMembership());
  for (size_t i = 0; i + 1 < origins_.size(); ++i) origins_[i]->Set(Paused());
  EXPECT_OK(tier_->Latest("ticks", {}, {After(60s)}));
}

TEST_F(TierTest, OriginThatTheTierFindsSlowIsNotAsked) {
  options_.hedge_delay = 1h;
  StartTier(3);
  AddFile(40, 200'000);
  origins_[0]->SetWord("", origins_[1]->address().ToString());
  origins_[1]->Set(Paused());
  ASSERT_OK(ReadAll());
  ASSERT_OK(tier_->Latest("ticks", {}));
  EXPECT_TRUE(origins_[1]->Calls(Call::kReadRanges).empty());
  EXPECT_TRUE(origins_[1]->Calls(Call::kHead).empty());
}

TEST_F(TierTest, LateHeadIsUsedAndSilenceEndsAtTheDeadline) {
  options_.stall_timeout = 100ms;
  StartTier(1);
  origins_[0]->Set({.delay = 1500ms});
  EXPECT_OK(tier_->Latest("ticks", {}, {After(30s)}));
  EXPECT_EQ(CountCalls(Call::kHead), 2);  // Once more, on a new connection.
  origins_[0]->Set(Paused());
  const Deadline deadline = After(500ms);
  EXPECT_EQ(tier_->Latest("ticks", {}, {deadline}).error().reason, Reason::kTimeout);
  EXPECT_GE(Clock::now(), deadline);
}

TEST_F(TierTest, LatestOutlastsABriefOutageButNotAVerdict) {
  StartTier(1);
  origins_[0]->Set(Refusing(Code::kUnavailable, Reason::kCatalogUnavailable, 3));
  EXPECT_OK(tier_->Latest("ticks", {}, {After(30s)}));
  origins_[0]->Set(Refusing(Code::kNotFound, Reason::kNoSuchTable, 1));
  EXPECT_EQ(tier_->Latest("ticks", {}, {After(30s)}).error().reason, Reason::kNoSuchTable);
}

TEST_F(TierTest, HostCannotVouchForAHead) {
  origin_tls_ = authority_.Issue(Role::kHost, "pretender");
  StartTier(1);
  EXPECT_EQ(tier_->Latest("ticks", {}).error().code, Code::kUnavailable);
  EXPECT_EQ(CountCalls(Call::kHead), 0);
}

TEST_F(TierTest, HistoryJoinsItsPages) {
  StartTier(1);
  const auto versions = *tier_->History("ticks", {.limit = UINT64_MAX});
  ASSERT_EQ(versions.size(), MockOrigin::kHeadNumber);
  EXPECT_EQ(versions.back().token.number, 1);
  EXPECT_EQ(tier_->Resolve("ticks", 7)->token.number, 7);
}

// Reads.

TEST_F(TierTest, SmallReadCostsOneRequestAndTheFleetSpreadsOverTheCopies) {
  options_.hedge_delay = 1h;
  StartTier(6);
  const Digest file = AddFile(50, 1000);
  for (int host = 0; host < 60; ++host) {
    Prefer(*Rank(file)[5]);
    ASSERT_OK(ReadAll());
    EXPECT_EQ(tier_->stats().requests, 2);
  }
  for (size_t place = 0; place < 3; ++place) {
    EXPECT_FALSE(Rank(file)[place]->Calls(Call::kReadRanges).empty());
  }
}

TEST_F(TierTest, LargeReadUsesEveryCopyOnce) {
  options_.hedge_delay = 1h;
  StartTier(3);
  AddFile(60, 1 << 20);
  ASSERT_OK(ReadAll());
  for (const auto& origin : origins_) EXPECT_EQ(origin->Calls(Call::kReadRanges).size(), 1);
  EXPECT_LT(tier_->stats().chunk_bytes, 61 << 20);
}

TEST_F(TierTest, BatchMayExceedOneRequest) {
  StartTier(1);
  AddFile(2 * kBatchItemsMax + 1, 3, {0});
  EXPECT_OK(ReadAll());
}

TEST_F(TierTest, ReadWalksTheWholeRankingBeforeItGivesUp) {
  StartTier(7);
  AddFile(5, 1000, {6});
  AddFile(5, 1000, {2});
  EXPECT_OK(ReadAll());
  const Digest lost = AddFile(1, 1000, {});
  EXPECT_EQ(ReadAll().error().code, Code::kMissing);
  // With one origin unheard, nobody may say that the file does not exist.
  ranges_ = {ranges_.back()};
  Rank(lost)[6]->Kill();
  EXPECT_EQ(ReadAll().error().code, Code::kUnavailable);
}

TEST_F(TierTest, ReadKeepsToItsOwnSiteWhileThatHasTheBytes) {
  options_.hedge_delay = 1h;
  options_.site = "site-1";
  StartTier(6);
  for (size_t i = 0; i < origins_.size(); ++i) {
    membership_.members[i].labels.site = std::format("site-{}", i % 3);
  }
  Grow(6);
  const auto far_reads = [&] {
    return CountCalls(Call::kReadRanges) - origins_[1]->Calls(Call::kReadRanges).size() -
           origins_[4]->Calls(Call::kReadRanges).size();
  };
  for (int i = 0; i < 10; ++i) AddFile(4, 200'000);
  ASSERT_OK(ReadAll());
  EXPECT_EQ(far_reads(), 0);
  origins_[1]->Kill();
  origins_[4]->Kill();
  ASSERT_OK(ReadAll());
  EXPECT_GT(far_reads(), 0);
}

TEST_F(TierTest, DataIsCalledLostWithoutWaitingOutTheOriginsThatAreDown) {
  StartTier(8);
  const std::vector<MockOrigin*> rank = Rank(AddFile(1, 1000));
  Prefer(*rank.back());
  std::vector<std::string> down;
  for (MockOrigin* origin : std::span(rank).first(4)) {
    origin->Set(Paused());
    down.push_back(origin->address().ToString());
  }
  for (MockOrigin* origin : rank) origin->SetWord(JoinAddresses(down));
  ASSERT_OK(tier_->GetMembership());
  const Error error = ReadAll().error();
  EXPECT_EQ(error.reason, Reason::kOriginsUnreachable);
  EXPECT_NE(error.message.find("the 4 of 8 that are down may have one"), std::string::npos)
      << error.message;
}

TEST_F(TierTest, ReadFindsOriginsThatJoinedLater) {
  StartTier(1);
  ASSERT_OK(tier_->GetMembership());
  Grow(2);
  const Digest file = AddFile(3, 1000, {});
  origins_[1]->Store(file, files_[file]);
  EXPECT_OK(ReadAll());
}

TEST_F(TierTest, BadRepliesNeverPassAndAnotherCopyIsUsed) {
  StartTier(3);
  AddFile(20, 10'000);
  for (const Reply reply : {Reply::kCut, Reply::kShort, Reply::kShifted, Reply::kZeroed,
                            Reply::kWholeFile, Reply::kErrorPage}) {
    SCOPED_TRACE(static_cast<int>(reply));
    for (const auto& origin : origins_) origin->Set({.reply = reply});
    Prefer(*origins_[0]);
    EXPECT_FALSE(ReadAll().ok());
    origins_[2]->Set(Faults{});
    Prefer(*origins_[0]);
    EXPECT_OK(ReadAll());
  }
  EXPECT_FALSE(origins_[0]->Calls(Call::kSuspect).empty());
}

TEST_F(TierTest, ReadGoesRoundTwoOriginsThatAreDeadPausedOrCrawling) {
  StartTier(3);
  AddFile(200, 100'000);
  // At this rate the read would take over half an hour.
  for (const Faults& faults :
       {Paused(), Faults{.pause_after_bytes = 1'000'000},
        Faults{.link = std::make_shared<MockLink>(10e3), .piece_bytes = 1000},
        Faults{.link = std::make_shared<MockLink>(100e3)}}) {
    origins_[0]->Set(Faults{});
    Prefer(*origins_[0]);
    origins_[0]->Set(faults);
    origins_[1]->Set(faults);
    EXPECT_OK(ReadAll({After(30s)}));
    EXPECT_LT(tier_->stats().chunk_bytes, 22'000'000);
  }
  origins_[0]->Kill();
  origins_[1]->Kill();
  EXPECT_OK(ReadAll());
}

TEST_F(TierTest, OurOwnSlowLinkCausesNoDuplicateTransfer) {
  StartTier(3);
  AddFile(100, 20'000);
  const auto link = std::make_shared<MockLink>(600e3);
  for (const auto& origin : origins_) origin->Set({.link = link});
  ASSERT_OK(ReadAll());
  EXPECT_LT(tier_->stats().chunk_bytes, 2'300'000);
}

TEST_F(TierTest, LinkTooThinToLookAliveStillFinishesAChunk) {
  StartTier(3);
  AddFile(1, 300'000);
  const auto link = std::make_shared<MockLink>(60e3);
  for (const auto& origin : origins_) origin->Set({.link = link});
  ASSERT_OK(ReadAll({After(40s)}));
  EXPECT_LT(tier_->stats().hedges, 8);
}

TEST_F(TierTest, ReadsLearnToAvoidASlowOrigin) {
  StartTier(3);
  AddFile(5, 20'000);
  origins_[0]->Set({.link = std::make_shared<MockLink>(100e3)});
  // A third of them would go there by chance.
  for (int read = 0; read < 60; ++read) ASSERT_OK(ReadAll());
  EXPECT_LT(origins_[0]->Calls(Call::kReadRanges).size(), 10);
}

TEST_F(TierTest, LargeFooterGoesRoundACrawlingOrigin) {
  StartTier(3);
  const BlobId footer{BlobKind::kFile, AddFile(1, 20 << 20)};
  Prefer(*origins_[0]);
  origins_[0]->Set({.link = std::make_shared<MockLink>(200e3)});
  EXPECT_OK(GetMetadata({&footer, 1}, {After(40s)}));
}

TEST_F(TierTest, OriginsThatAreSlowToBeginStillTakeOverFromACrawlingOne) {
  StartTier(3);
  const BlobId footer{BlobKind::kFile, AddFile(1, 20 << 20)};
  Prefer(*origins_[0]);
  origins_[0]->Set({.link = std::make_shared<MockLink>(200e3)});
  for (const size_t other : {1, 2}) origins_[other]->Set({.delay = 4 * options_.hedge_delay});
  EXPECT_OK(GetMetadata({&footer, 1}, {After(40s)}));
}

TEST_F(TierTest, OverloadIsWaitedOutAsAskedButNotForEver) {
  options_.overload_patience = 2500ms;
  StartTier(1);
  AddFile(3, 1000, {0});
  origins_[0]->Set(Refusing(Code::kOverloaded, Reason::kOverloaded, 1));
  ASSERT_OK(ReadAll());
  const std::vector<Deadline> calls = origins_[0]->Calls(Call::kReadRanges);
  ASSERT_EQ(calls.size(), 2);
  EXPECT_GE(calls[1] - calls[0], 1s);
  origins_[0]->Set(Refusing(Code::kOverloaded, Reason::kOverloaded));
  EXPECT_EQ(ReadAll().error().code, Code::kOverloaded);
}

TEST_F(TierTest, OverloadIsWaitedOutWhileTheOriginServesAnotherOfOurReads) {
  options_.overload_patience = 3500ms;
  StartTier(1);
  AddFile(1000, 10'000, {0});
  origins_[0]->Set({.link = std::make_shared<MockLink>(100'000)});
  const std::jthread first([&](const std::stop_token& stop) {
    EXPECT_EQ(ReadAll({.stop = stop}).error().code, Code::kCancelled);
  });
  while (CountCalls(Call::kReadRanges) == 0) std::this_thread::sleep_for(1ms);
  origins_[0]->Set(Refusing(Code::kOverloaded, Reason::kOverloaded, 4));
  EXPECT_OK(ReadAll());
}

TEST_F(TierTest, OverloadIsWaitedOutWhileTheOriginSaysThatItServesOurCertificate) {
  options_.overload_patience = 2500ms;
  StartTier(1);
  AddFile(3, 1000, {0});
  Faults faults = Refusing(Code::kOverloaded, Reason::kOverloaded, 6);
  faults.serves_own_reads = true;
  origins_[0]->Set(faults);
  EXPECT_OK(ReadAll());
}

TEST_F(TierTest, ReadEndsOnAStopADeadlineAStallOrTheSinksError) {
  options_.stall_timeout = 1s;
  StartTier(3);
  AddFile(30, 100'000);
  std::stop_source stop;
  size_t offers = 0;
  const auto full = [&](size_t, const std::string&) -> Status {
    ++offers;
    return Fail(Code::kNoSpace, Reason::kDiskFull, "full");
  };
  EXPECT_EQ(tier_->ReadChunks("ticks", ranges_, full).error().reason, Reason::kDiskFull);
  EXPECT_EQ(offers, 1);

  for (const auto& origin : origins_) origin->Set({.pause_after_bytes = 150'000});
  const auto stopper = [&](size_t, const std::string&) {
    stop.request_stop();
    return Status();
  };
  EXPECT_EQ(tier_->ReadChunks("ticks", ranges_, stopper, {.stop = stop.get_token()}).error().code,
            Code::kCancelled);
  for (const auto& origin : origins_) origin->Set(Paused());
  EXPECT_EQ(ReadAll({After(100ms)}).error().reason, Reason::kTimeout);
  EXPECT_EQ(ReadAll().error().reason, Reason::kOriginsUnreachable);
}

TEST_F(TierTest, MetadataComesBackCheckedWhateverItsSize) {
  options_.ping_timeout = 1h;
  StartTier(5);
  std::vector<std::string> pages;
  std::vector<BlobId> ids(100);
  for (BlobId& id : ids) id.digest = Sha256(pages.emplace_back(RandomBytes(100'000)));
  ASSERT_OK(tier_->PutMetadata("ticks", std::vector<std::string_view>(pages.begin(), pages.end())));
  for (const BlobId& id : ids) {
    EXPECT_EQ(PlacesOf(id.digest), (std::vector<size_t>{0, 1, 2}));
    for (const size_t place : {0, 1}) Rank(id.digest)[place]->Store(id.digest, "other bytes");
  }
  EXPECT_TRUE(*GetMetadata(ids) == pages);
  Rank(ids[0].digest)[2]->Store(ids[0].digest, "other bytes");
  EXPECT_EQ(GetMetadata(ids).error().code, Code::kCorrupt);
}

// Writes.

TEST_F(TierTest, NextInRankStandsInForADeadFullOrPausedOrigin) {
  options_.stall_timeout = 2s;
  StartTier(6);
  ASSERT_OK(tier_->GetMembership());
  const std::string bytes = RandomBytes(8 << 20);
  const Digest id = Sha256(bytes);
  Rank(id)[0]->Kill();
  Rank(id)[1]->Set(Refusing(Code::kNoSpace, Reason::kDiskFull));
  Rank(id)[3]->Set(Paused());
  ASSERT_OK(Put(bytes));
  EXPECT_EQ(PlacesOf(id), (std::vector<size_t>{2, 4, 5}));
  Rank(id)[5]->Kill();
  EXPECT_EQ(Put(bytes).error().code, Code::kNoSpace);
}

TEST_F(TierTest, OwnerThatWasOnceSlowStillGetsItsCopy) {
  options_.ping_timeout = 1h;
  StartTier(4);
  const Digest id = Sha256("file");
  Prefer(*Rank(id)[0]);
  Rank(id)[0]->Set(Paused());
  ASSERT_OK(tier_->Latest("ticks", std::nullopt));
  Rank(id)[0]->Set(Faults());
  ASSERT_OK(Put("file"));
  EXPECT_EQ(PlacesOf(id), (std::vector<size_t>{0, 1, 2}));
}

TEST_F(TierTest, UploadWaitsForABusyOwnerAndClaimSeesIt) {
  options_.ping_timeout = 1h;
  StartTier(4);
  const std::vector<BlobId> ids = {{BlobKind::kFile, Sha256("file")}, {.digest = Sha256("other")}};
  Rank(ids[0].digest)[0]->Set(Refusing(Code::kOverloaded, Reason::kOverloaded, 1));
  ASSERT_OK(Put("file"));
  EXPECT_EQ(PlacesOf(ids[0].digest), (std::vector<size_t>{0, 1, 2}));
  EXPECT_EQ(*tier_->Claim("ticks", ids), (std::vector<bool>{true, false}));
}

TEST_F(TierTest, AnOwnerThatTheTierCannotReachIsAskedOnlyIfNeeded) {
  options_.ping_timeout = 1h;
  StartTier(4);
  const std::vector<BlobId> ids = {{BlobKind::kFile, Sha256("file")}};
  const std::vector<MockOrigin*> rank = Rank(ids[0].digest);
  for (MockOrigin* origin : rank) origin->SetWord(rank[0]->address().ToString());
  ASSERT_OK(tier_->Claim("ticks", ids));
  ASSERT_OK(Put("file"));
  EXPECT_TRUE(rank[0]->Calls(Call::kClaim).empty());
  EXPECT_EQ(PlacesOf(ids[0].digest), (std::vector<size_t>{1, 2, 3}));
  rank[3]->Set(Refusing(Code::kNoSpace, Reason::kDiskFull));
  ASSERT_OK(Put("file"));
  EXPECT_TRUE(rank[0]->Has(ids[0].digest));
}

TEST_F(TierTest, UploadLeavesAnOriginThatTheTierComesToFindSlow) {
  options_.ping_timeout = 1h;
  StartTier(4);
  const Digest id = Sha256("file");
  const std::vector<MockOrigin*> rank = Rank(id);
  Prefer(*rank[3]);
  rank[0]->Set(Paused());
  for (MockOrigin* origin : rank) origin->SetWord("", rank[0]->address().ToString());
  ASSERT_OK(Put("file"));
  EXPECT_EQ(PlacesOf(id), (std::vector<size_t>{1, 2, 3}));
}

TEST_F(TierTest, OriginThatIsUnwellItselfIsNotBelievedAboutOthers) {
  options_.ping_timeout = 1h;
  StartTier(4);
  const Digest id = Sha256("file");
  const std::vector<MockOrigin*> rank = Rank(id);
  rank[2]->SetWord(rank[0]->address().ToString(), std::string(kSelf));
  Prefer(*rank[2]);
  ASSERT_OK(Put("file"));
  EXPECT_EQ(PlacesOf(id), (std::vector<size_t>{0, 1, 3}));
}

TEST_F(TierTest, UnreadableFileIsTheCallersError) {
  StartTier(4);
  const auto unreadable = [](uint64_t, std::span<char>) -> Status {
    return Fail(Code::kIo, Reason::kUnreadable, "unreadable");
  };
  EXPECT_EQ(tier_->PutFile("ticks", {}, 100, unreadable).error().reason, Reason::kUnreadable);
  EXPECT_EQ(tier_->stats().failed_requests, 0);
}

TEST_F(TierTest, CommitIsRepeatedOrReportedAsUnknown) {
  StartTier(2);
  const JointCommitRequest request{{{{"ticks", 1, Sha256("root")}}}, "id"};
  Prefer(*origins_[0]);
  origins_[0]->Set({.lose_commit_reply = true});
  EXPECT_OK(tier_->CommitJointly(request));
  EXPECT_EQ(CountCalls(Call::kJointCommit), 2);

  Prefer(*origins_[0]);
  origins_[1]->Kill();
  EXPECT_EQ(tier_->CommitJointly(request, {After(1s)}).error().reason, Reason::kOutcomeUnknown);
  origins_[0]->Kill();
  EXPECT_EQ(tier_->CommitJointly(request).error().reason, Reason::kOriginsUnreachable);
}

}  // namespace
}  // namespace lacuna::net
