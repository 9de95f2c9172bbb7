// Fills on a real mirror, with a supplier that the test drives by hand.
#include <gtest/gtest.h>

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <fstream>
#include <future>
#include <mutex>
#include <thread>

#include "base/result_testing.h"
#include "base/scratch_testing.h"
#include "fill/chunk_fill.h"
#include "fill/metadata_fetch.h"
#include "format/excerpt.h"
#include "format/format_testing.h"

namespace lacuna::fill {
namespace {

class ManualSupplier final : public Supplier {
 public:
  void Supply(std::shared_ptr<Order> order) override {
    const std::scoped_lock lock(mutex_);
    orders_.push_back(std::move(order));
    arrived_.notify_all();
  }

  std::shared_ptr<Order> Next() {
    std::unique_lock lock(mutex_);
    arrived_.wait(lock, [this] { return !orders_.empty(); });
    auto order = std::move(orders_.front());
    orders_.pop_front();
    return order;
  }

  size_t waiting() {
    const std::scoped_lock lock(mutex_);
    return orders_.size();
  }

 private:
  std::mutex mutex_;
  std::condition_variable arrived_;
  std::deque<std::shared_ptr<Order>> orders_;
};

// Acts on the thread that orders, so that the fill can do nothing meanwhile.
class InstantSupplier final : public Supplier {
 public:
  explicit InstantSupplier(std::function<void(Order&)> act) : act_(std::move(act)) {}
  void Supply(std::shared_ptr<Order> order) override { act_(*order); }

 private:
  std::function<void(Order&)> act_;
};

class FillTest : public ::testing::Test {
 protected:
  FillTest() { transfers_.SetSupplier(supplier_); }

  std::unique_ptr<Fill> Start(std::vector<uint32_t> chunks, std::stop_token stop = {}) {
    return *StartFill(*mirror_, transfers_, tally_, {{"ticks", file_.footer, std::move(chunks)}},
                      std::move(stop));
  }

  void Deliver(Order& order, size_t first = 0, size_t end = SIZE_MAX) {
    for (size_t at = first; at < std::min(end, order.pieces().size()); ++at) {
      ASSERT_OK(order.Deliver(at, file_.ChunkBytes(order.pieces()[at].index), Source::kOrigin));
    }
  }

  Result<std::string> Read(Fill& fill, uint32_t chunk) {
    std::string bytes(file_.footer->chunk_range(chunk).length, '\0');
    LACUNA_TRY(fill.Read(0, chunk, bytes));
    return bytes;
  }

  void Damage(uint32_t chunk) {
    for (const auto& entry :
         std::filesystem::recursive_directory_iterator(scratch_.path() / "mirror")) {
      if (!entry.is_regular_file()) continue;
      std::fstream file(entry.path(), std::ios::in | std::ios::out | std::ios::binary);
      file.seekp(static_cast<std::streamoff>(file_.footer->chunk_range(chunk).offset));
      file << "damage";
    }
  }

  uint64_t Held() { return mirror_->usage().held.chunks; }

  const format::TestFile file_ = format::MakeTestFile({.row_groups = 3, .columns = 3});
  ScratchDirectory scratch_;
  std::unique_ptr<mirror::Mirror> mirror_ =
      *mirror::Mirror::Open(PosixFileSystem(), {.folder = scratch_.path()});
  FillTally tally_;
  Transfers transfers_;
  ManualSupplier supplier_;
};

TEST_F(FillTest, AFillGoesOnHoweverOftenItsRoomIsTaken) {
  const auto make = [](uint64_t seed) {
    return format::MakeTestFile({.row_groups = 1,
                                 .columns = 1,
                                 .rows_per_row_group = 500'000,
                                 .first_row = static_cast<int64_t>(seed),
                                 .seed = seed});
  };
  const format::TestFile ours = make(1);
  const format::TestFile theirs = make(2);
  const uint64_t bytes = ours.footer->chunk_range(0).length;
  mirror_.reset();
  mirror_ = *mirror::Mirror::Open(
      PosixFileSystem(),
      {.folder = scratch_.path(), .budget_bytes = bytes * 3 / 2, .room_wait = {}});
  const mirror::Tenant older;
  int losses = 0;
  InstantSupplier supplier([&](Order& order) {
    if (++losses <= 6) {
      EXPECT_OK(mirror_->Begin({theirs.AllChunks("ticks")}, {}, older));
    }
    EXPECT_OK(order.Deliver(0, ours.ChunkBytes(0), Source::kOrigin));
  });
  transfers_.SetSupplier(supplier);
  const auto fill = *StartFill(*mirror_, transfers_, tally_, {ours.AllChunks("ticks")}, {});
  EXPECT_OK(fill->Finish());
  EXPECT_EQ(mirror_->usage().takeovers, 6);
  EXPECT_EQ(Held(), 1);
}

TEST_F(FillTest, ChunksAreReadableOnArrivalAndHeldOnlyAfterFinish) {
  const auto fill = Start({1, 4, 7});
  const auto order = supplier_.Next();
  Deliver(*order, 1, 2);
  EXPECT_EQ(*Read(*fill, 4), file_.ChunkBytes(4));
  EXPECT_EQ(*fill->NextComplete(), (RowGroupRef{0, 1}));
  Deliver(*order);
  EXPECT_EQ(Held(), 0);
  ASSERT_OK(fill->Finish());
  EXPECT_EQ(Held(), 3);
  EXPECT_EQ(fill->Progress().bytes_from_origins, fill->Progress().bytes_missing);

  ASSERT_OK(Start({1, 4, 7})->Finish());
  EXPECT_EQ(supplier_.waiting(), 0);
}

TEST_F(FillTest, AnExcerptIsEnoughForAFileThatTheMirrorLacks) {
  const std::vector<uint32_t> chunks = {1, 4};
  const format::FooterPtr excerpt = format::CutExcerptOfChunks(file_.footer, chunks);
  const auto fill = *StartFill(*mirror_, transfers_, tally_, {{"ticks", excerpt, chunks}}, {});
  Deliver(*supplier_.Next());
  ASSERT_OK(fill->Finish());
  EXPECT_EQ(Held(), 2);
  EXPECT_EQ(*Read(*fill, 4), file_.ChunkBytes(4));
}

TEST_F(FillTest, EachTableThatSharesAFileGetsItsOwnCopy) {
  const auto other = Start({1, 4});
  Deliver(*supplier_.Next());
  const auto both =
      *StartFill(*mirror_, transfers_, tally_,
                 {{"ticks", file_.footer, {1, 4}}, {"copy", file_.footer, {4, 7}}}, {});
  ASSERT_EQ(supplier_.waiting(), 1);
  const auto order = supplier_.Next();
  ASSERT_EQ(order->pieces().size(), 2);
  Deliver(*order);
  ASSERT_OK(both->Finish());
  EXPECT_EQ(Held(), 4);
  std::string bytes(file_.footer->chunk_range(4).length, '\0');
  ASSERT_OK(both->Read(1, 4, bytes));
  EXPECT_EQ(bytes, file_.ChunkBytes(4));
}

TEST_F(FillTest, ConcurrentFillsOrderASharedChunkOnce) {
  const auto first = Start({1, 4});
  const auto second = Start({4, 7});
  Deliver(*supplier_.Next());
  const auto rest = supplier_.Next();
  ASSERT_EQ(rest->pieces().size(), 1);
  Deliver(*rest);
  ASSERT_OK(second->Finish());
  ASSERT_OK(first->Finish());
  EXPECT_EQ(Held(), 3);
}

TEST_F(FillTest, ASmallFillOrdersItsOwnCopyOfWhatALargeOneAwaitsAndEitherServesBoth) {
  struct Large final : Waiter {
    using Waiter::Waiter;
    bool Recheck(size_t /*slot*/) override { return false; }
    void Arrived(size_t slot, const VerifiedPiece& /*piece*/, Source /*source*/) override {
      slots.push_back(slot);
    }
    void Failed(const Error& /*error*/) override {}
    std::vector<size_t> slots;
  };
  const auto waiter = std::make_shared<Large>(Urgency::kQuery);
  transfers_.Join(waiter, "ticks", PieceKind::kChunk,
                  {{0, {.hash = Sha256("huge"), .length = uint64_t{1} << 30U}},
                   {1, ChunkPiece(file_.footer, 1)},
                   {2, ChunkPiece(file_.footer, 4)}});
  const auto large = supplier_.Next();
  const auto fill = Start({1, 4});
  ASSERT_EQ(supplier_.waiting(), 1);
  const auto small = supplier_.Next();
  Deliver(*small, 0, 1);
  Deliver(*large, 2, 3);
  ASSERT_OK(fill->Finish());
  EXPECT_EQ(waiter->slots, (std::vector<size_t>{1, 2}));
  EXPECT_FALSE(large->stop().stop_requested());
  EXPECT_EQ(large->TakeSettled(0, 3), std::vector<uint32_t>{1});
  EXPECT_EQ(small->TakeSettled(0, 2), std::vector<uint32_t>{1});
}

TEST_F(FillTest, AQueryThatNeedsAllThatIsLeftOfAFillAheadPromotesIt) {
  const auto ahead = *StartFill(*mirror_, transfers_, tally_, {{"ticks", file_.footer, {1, 4, 7}}},
                                {}, {.purpose = mirror::Purpose::kAhead});
  const auto order = supplier_.Next();
  Deliver(*order, 0, 1);
  EXPECT_TRUE(order->ahead());
  const auto query = Start({4, 7});
  EXPECT_FALSE(order->ahead());
  EXPECT_EQ(supplier_.waiting(), 0);
  Deliver(*order);
  ASSERT_OK(query->Finish());
  ASSERT_OK(ahead->Finish());
}

TEST_F(FillTest, AQueryTakesOverOnlyWhatItNeedsOfAFillAhead) {
  const auto ahead = *StartFill(*mirror_, transfers_, tally_, {{"ticks", file_.footer, {1, 4, 7}}},
                                {}, {.purpose = mirror::Purpose::kAhead});
  const auto order = supplier_.Next();
  const auto query = Start({4, 5});
  EXPECT_TRUE(order->stop().stop_requested());
  const auto rest = supplier_.Next();
  const auto urgent = supplier_.Next();
  EXPECT_TRUE(rest->ahead());
  EXPECT_EQ(rest->pieces().size(), 2);
  EXPECT_FALSE(urgent->ahead());
  EXPECT_EQ(urgent->pieces().size(), 2);
  Deliver(*urgent);
  ASSERT_OK(query->Finish());
  Deliver(*rest);
  ASSERT_OK(ahead->Finish());
  EXPECT_EQ(Held(), 4);
}

TEST_F(FillTest, AWaiterThatIsStuckOnItsDiskHoldsUpNoOtherFill) {
  struct Stuck final : Waiter {
    Stuck() : Waiter(Urgency::kQuery) {}
    bool Recheck(size_t /*slot*/) override {
      looking.set_value();
      return found.get_future().get();
    }
    void Arrived(size_t /*slot*/, const VerifiedPiece& /*piece*/, Source /*from*/) override {}
    void Failed(const Error& /*error*/) override {}
    std::promise<void> looking;
    std::promise<bool> found;
  };
  const auto stuck = std::make_shared<Stuck>();
  const std::jthread joining([&] {
    transfers_.Join(stuck, "ticks", PieceKind::kChunk, {{0, ChunkPiece(file_.footer, 4)}});
  });
  stuck->looking.get_future().wait();
  const auto other = Start({1});
  const auto sharing = Start({4});
  Deliver(*supplier_.Next());
  EXPECT_TRUE(other->Finish().ok());
  // The piece is still ordered for the fill that joined meanwhile.
  stuck->found.set_value(true);
  Deliver(*supplier_.Next());
  ASSERT_OK(sharing->Finish());
}

TEST_F(FillTest, AFillThatLeavesStopsOnlyWhatNobodyElseNeeds) {
  auto first = Start({1, 4, 7});
  const auto second = Start({4});
  const auto order = supplier_.Next();
  first.reset();
  EXPECT_TRUE(order->stop().stop_requested());
  const auto rest = supplier_.Next();
  ASSERT_EQ(rest->pieces().size(), 1);
  order->Fail(Fail(Code::kCancelled, Reason::kCancelled, "stopped"));
  Deliver(*rest);
  ASSERT_OK(second->Finish());
  EXPECT_EQ(Held(), 1);
}

TEST_F(FillTest, AFailedOrderIsRefusedAsMissingAndHoldsNothing) {
  const auto fill = Start({1, 4, 7});
  const auto order = supplier_.Next();
  Deliver(*order, 0, 2);
  order->Fail(Fail(Code::kOverloaded, Reason::kOverloaded, "come back later"));
  const Status status = fill->Finish();
  EXPECT_EQ(status.error().code, Code::kMissing);
  EXPECT_EQ(status.error().reason, Reason::kOverloaded);
  EXPECT_EQ(Held(), 0);
}

TEST_F(FillTest, AFileThatIsGoneFailsOnlyTheFillThatOrderedFromIt) {
  const format::TestFile merged = format::MergeTestFiles(
      std::vector{file_, format::MakeTestFile({.first_row = 1'000'000, .seed = 99})});
  const auto expired = Start({1, 4});
  const auto live = *StartFill(*mirror_, transfers_, tally_, {{"ticks", merged.footer, {4}}}, {});
  ASSERT_EQ(supplier_.waiting(), 1);
  supplier_.Next()->Fail(Fail(Code::kMissing, Reason::kNotHere, "no origin has it"));
  EXPECT_EQ(expired->Finish().error().reason, Reason::kNotHere);
  ASSERT_EQ(supplier_.waiting(), 1);
  const auto again = supplier_.Next();
  EXPECT_EQ(again->pieces().front().footer, merged.footer);
  Deliver(*again);
  EXPECT_OK(live->Finish());
}

TEST_F(FillTest, WrongBytesAreRejectedAndTheChunkIsStillAwaited) {
  const auto fill = Start({1});
  const auto order = supplier_.Next();
  EXPECT_EQ(order->Deliver(0, file_.ChunkBytes(4), Source::kPeer).error().code, Code::kCorrupt);
  EXPECT_EQ(fill->Progress().chunks_arrived, 0);
  Deliver(*order);
  EXPECT_EQ(*Read(*fill, 1), file_.ChunkBytes(1));
}

TEST_F(FillTest, StoppingWakesAReader) {
  std::stop_source stop;
  const auto fill = Start({1}, stop.get_token());
  auto read = std::async(std::launch::async, [&] { return Read(*fill, 1); });
  stop.request_stop();
  EXPECT_EQ(read.get().error().code, Code::kCancelled);
}

TEST_F(FillTest, DamageFoundAfterFinishIsRefetchedAndHeldAgain) {
  const auto fill = Start({1, 4});
  Deliver(*supplier_.Next());
  ASSERT_OK(fill->Finish());
  Damage(4);
  auto read = std::async(std::launch::async, [&] { return Read(*fill, 4); });
  Deliver(*supplier_.Next());
  EXPECT_EQ(*read.get(), file_.ChunkBytes(4));
  EXPECT_EQ(tally_.chunks_refetched, 1);
  EXPECT_EQ(Held(), 2);
}

TEST_F(FillTest, WideDamageIsRefetchedTogether) {
  const auto fill = Start({0, 1, 2, 3, 4});
  Deliver(*supplier_.Next());
  ASSERT_OK(fill->Finish());
  for (uint32_t chunk = 0; chunk < 5; ++chunk) Damage(chunk);
  std::vector<size_t> order_sizes;
  for (uint32_t chunk = 0; chunk < 2; ++chunk) {
    auto read = std::async(std::launch::async, [&] { return Read(*fill, chunk); });
    const auto order = supplier_.Next();
    order_sizes.push_back(order->pieces().size());
    Deliver(*order);
    EXPECT_EQ(*read.get(), file_.ChunkBytes(chunk));
  }
  EXPECT_EQ(order_sizes, (std::vector<size_t>{1, 4}));
}

TEST_F(FillTest, LossesOfDifferentChunksDoNotAddUpToARefusal) {
  const auto fill = Start({0, 1, 2, 3, 4});
  Deliver(*supplier_.Next());
  const auto lose = [&](uint32_t chunk) {
    Damage(chunk);
    ASSERT_OK(mirror_->Verify());
  };
  lose(0);
  auto finished = std::async(std::launch::async, [&] { return fill->Finish(); });
  for (uint32_t chunk = 1; chunk <= 5; ++chunk) {
    while (supplier_.waiting() == 0) {
      ASSERT_EQ(finished.wait_for(std::chrono::milliseconds(1)), std::future_status::timeout);
    }
    if (chunk < 5) lose(chunk);
    Deliver(*supplier_.Next());
  }
  EXPECT_OK(finished.get());
}

TEST_F(FillTest, AFooterIsFetchedOnceAndThenComesFromTheMirror) {
  const auto fetch = [&] {
    return FetchMetadata(*mirror_, transfers_, "ticks", PieceKind::kFooter,
                         {{.hash = file_.footer->id()}, {.hash = file_.footer->id()}}, {});
  };
  auto first = std::async(std::launch::async, fetch);
  const auto order = supplier_.Next();
  ASSERT_EQ(order->pieces().size(), 1);
  ASSERT_OK(order->Deliver(0, file_.footer->bytes(), Source::kOrigin));
  EXPECT_EQ(std::get<format::FooterPtr>(first.get()->at(1))->id(), file_.footer->id());
  ASSERT_OK(fetch());
  EXPECT_EQ(supplier_.waiting(), 0);
}

}  // namespace
}  // namespace lacuna::fill
