// Open connections fall silent while new ones work, as after a laptop wakes on another network.
#include <gtest/gtest.h>

#include <functional>
#include <map>

#include "base/mutex.h"
#include "base/result_testing.h"
#include "net/http/async_exchange.h"
#include "net/net_testing.h"
#include "net/tier.h"

namespace lacuna::net {
namespace {

using namespace std::chrono_literals;

constexpr size_t kRanges = 30;
constexpr size_t kRangeBytes = 100'000;

// The parameter is the number of origins.
class CutConnectionsTest : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    const MutexLock lock(mutex_);
    while (servers_.size() < GetParam()) {
      const auto tls = authority_.Issue(Role::kOrigin, "origin");
      servers_.push_back(*HttpServer::Start(
          LoopbackOptions(tls), AsyncHandler{std::bind_front(&CutConnectionsTest::Take, this)}));
      membership_.members.push_back({AddressOf(*servers_.back()).ToString()});
      options_.seeds.push_back(AddressOf(*servers_.back()));
    }
  }

  Status Read(Tier& tier, const Limit& limit) const {
    std::vector<FileRange> ranges;
    ranges.reserve(kRanges);
    for (size_t i = 0; i < kRanges; ++i) ranges.push_back({{}, i * kRangeBytes, kRangeBytes});
    size_t right = 0;
    const auto sink = [&](size_t index, const std::string& bytes) {
      if (bytes == file_.substr(index * kRangeBytes, kRangeBytes)) ++right;
      return Status();
    };
    LACUNA_TRY(tier.ReadChunks("ticks", ranges, sink, limit));
    EXPECT_EQ(right, kRanges);
    return {};
  }

  void CutAfter(size_t ranges) {
    const MutexLock lock(mutex_);
    ranges_until_cut_ = ranges;
  }

  TestAuthority authority_;
  // Waiting a silence out can't pass a test.
  TierOptions options_{.tls = authority_.Issue(Role::kHost, "host"), .stall_timeout = 1h};

 private:
  // Returns false, once the client has given up, if the connection has been cut.
  bool Passes(const Address& client, BlockingExchange& exchange, size_t ranges) {
    MutexLock lock(mutex_);
    if (ranges_until_cut_ == 0) {
      for (auto& [any, cut] : cut_) cut = true;
      ranges_until_cut_ = SIZE_MAX;
    }
    ranges_until_cut_ -= ranges;
    if (!cut_[client]) return true;
    lock.unlock();
    SleepFor(1h, exchange.stop_token());
    return false;
  }

  Task<> Take(AsyncExchange& exchange) {
    const Handler serve =
        std::bind_front(&CutConnectionsTest::Serve, this, exchange.remote_address());
    co_await exchange.RunBlocking(serve);
  }

  void Serve(const Address& client, BlockingExchange& exchange) {
    const Result<std::string> body = exchange.ReadBody(kRequestBytesMax);
    if (!body.ok() || !Passes(client, exchange, 0)) return;
    if (exchange.request().Path() != PathOf(Call::kReadRanges, "ticks")) {
      static_cast<void>(exchange.Respond({.body = Encode(membership_)}));
      return;
    }
    const std::vector<FileRange> ranges = *DecodeRanges(*body);
    if (!exchange.Begin({}).ok()) return;
    if (!exchange.Write(EncodePresence(std::vector(ranges.size(), true))).ok()) return;
    for (const FileRange& range : ranges) {
      if (!Passes(client, exchange, 1)) return;
      if (!exchange.Write(file_.substr(range.offset, range.length)).ok()) return;
    }
    static_cast<void>(exchange.Finish());
  }

  const std::string file_ = RandomBytes(kRanges * kRangeBytes);
  Membership membership_{.revision = 1};
  Mutex mutex_;
  std::map<Address, bool> cut_ LACUNA_GUARDED_BY(mutex_);  // By the client's end.
  size_t ranges_until_cut_ LACUNA_GUARDED_BY(mutex_) = SIZE_MAX;
  std::vector<std::unique_ptr<HttpServer>> servers_;
};

TEST_P(CutConnectionsTest, QuestionIsAskedAgainOnANewConnection) {
  Tier tier(options_);
  ASSERT_OK(Read(tier, {}));
  CutAfter(0);
  EXPECT_OK(tier.GetMembership({After(30s)}));
  EXPECT_OK(Read(tier, {After(30s)}));
}

TEST_P(CutConnectionsTest, ReadGoesOnWhereverItIsCut) {
  Tier tier(options_);
  ASSERT_OK(Read(tier, {}));
  for (const size_t ranges : {0, 7}) {
    CutAfter(ranges);
    EXPECT_OK(Read(tier, {After(30s)}));
  }
}

TEST_P(CutConnectionsTest, SpareReadGoesOnToo) {
  Tier tier(options_);
  ASSERT_OK(Read(tier, {}));
  CutAfter(7);
  EXPECT_OK(Read(tier, {.deadline = After(30s), .spare = true}));
}

INSTANTIATE_TEST_SUITE_P(Origins, CutConnectionsTest, testing::Values(1, 3));

}  // namespace
}  // namespace lacuna::net
