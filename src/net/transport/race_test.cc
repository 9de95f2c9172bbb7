#include "net/transport/race.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

namespace lacuna::net {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using End = Race::End;

// Time passes only in Advance().
class FakeTimer final : public Timer {
 public:
  Deadline Now() const override { return now_; }
  Task<bool> Wait(const Signal& signal, Deadline deadline) override {
    waiting_ = &signal;
    deadline_ = deadline;
    co_await signal.Wait();
    waiting_ = nullptr;
    co_return now_ < deadline;
  }
  void Advance(Duration time) {
    now_ += time;
    if (waiting_ != nullptr && now_ >= deadline_) waiting_->Notify();
  }

 private:
  Deadline now_ = Deadline(1h);
  const Signal* waiting_ = nullptr;
  Deadline deadline_;
};

// Three servers, which are silent until the test has them reply.
class RaceTest : public testing::Test {
 protected:
  struct Server {
    Signal wake;
    std::optional<bool> good;  // Its reply.
    int requests = 0;
    bool called_off = false;
  };
  static constexpr Duration kSilence = 100ms;
  static constexpr Duration kLinger = 50ms;
  static constexpr Duration kTimeout = 5s;

  RaceTest() {
    for (int i = 0; i < 3; ++i) servers_.push_back({Signal(context_.get_executor())});
  }
  void TearDown() override { EXPECT_TRUE(returned_); }

  Task<bool> Call(size_t index, std::stop_token stop) {
    Server& server = servers_[index];
    ++server.requests;
    const std::stop_callback on_stop(stop, [&] { server.wake.Notify(); });
    if (!server.good) co_await server.wake.Wait();
    server.called_off = !server.good;
    co_return server.good.value_or(false);
  }

  // As callers do, this takes a server for unasked again once its request has ended well.
  void BeginHedging() {
    const auto attempt = [this](size_t index, std::stop_token stop) -> Task<> {
      if (co_await Call(index, stop)) {
        due_[index] = Deadline();
        race_.Settle();
      } else {
        race_.HedgeNow();
      }
    };
    const auto start_next = [this, attempt] {
      const auto next = std::ranges::min_element(due_);
      *next = Deadline::max();
      race_.Start(std::bind_front(attempt, next - due_.begin()));
      return kSilence;
    };
    Begin(race_.Hedge({[this] { return std::ranges::min(due_); }, start_next},
                      [this](End end) { end_ = end; }));
  }

  void BeginGathering(int quorum, const std::vector<bool>& expected) {
    std::vector<Race::Voter> voters;
    voters.reserve(expected.size());
    for (size_t i = 0; i < expected.size(); ++i) {
      voters.push_back({expected[i], [this, i, quorum](std::stop_token stop) -> Task<bool> {
                          const bool good = co_await Call(i, stop);
                          votes_ += good ? 1 : 0;
                          co_return votes_ >= quorum;
                        }});
    }
    Begin(race_.Gather(std::move(voters), kLinger));
  }

  void Begin(Task<> race) {
    Spawn(context_.get_executor(), Await(std::move(race)));
    context_.poll();
  }
  Task<> Await(Task<> race) {
    co_await std::move(race);
    EXPECT_EQ(race_.running(), 0);
    returned_ = true;
  }
  void Pass(Duration time) {
    timer_.Advance(time);
    context_.poll();
  }
  void Reply(size_t index, bool good) {
    servers_[index].good = good;
    servers_[index].wake.Notify();
    context_.poll();
  }
  std::vector<int> Requests() const {
    return {servers_[0].requests, servers_[1].requests, servers_[2].requests};
  }

  boost::asio::io_context context_;
  FakeTimer timer_;
  std::stop_source stop_;
  Race race_{context_.get_executor(), timer_.Now() + kTimeout, stop_.get_token(), timer_};
  std::deque<Server> servers_;
  std::vector<Deadline> due_ = std::vector<Deadline>(3);
  int votes_ = 0;
  std::optional<End> end_;
  bool returned_ = false;
};

TEST_F(RaceTest, AnAnswerWithinTheSilenceCostsOneRequest) {
  BeginHedging();
  Pass(kSilence - 1ns);
  Reply(0, true);
  EXPECT_EQ(end_, End::kSettled);
  EXPECT_THAT(Requests(), ElementsAre(1, 0, 0));
}

TEST_F(RaceTest, AnAnswerThatNeedsNoWaitingCostsOneRequest) {
  servers_[0].good = true;
  BeginHedging();
  EXPECT_EQ(end_, End::kSettled);
  EXPECT_THAT(Requests(), ElementsAre(1, 0, 0));
}

TEST_F(RaceTest, EachSilenceAsksOneMoreServerAndTheFirstMayStillWin) {
  BeginHedging();
  Pass(kSilence);
  EXPECT_THAT(Requests(), ElementsAre(1, 1, 0));
  Pass(kSilence - 1ns);
  EXPECT_THAT(Requests(), ElementsAre(1, 1, 0));
  Pass(1ns);
  EXPECT_THAT(Requests(), ElementsAre(1, 1, 1));
  Pass(10 * kSilence);
  Reply(0, true);
  EXPECT_EQ(end_, End::kSettled);
  EXPECT_THAT(Requests(), ElementsAre(1, 1, 1));
  EXPECT_TRUE(servers_[1].called_off && servers_[2].called_off);
}

TEST_F(RaceTest, AStallOfOurOwnThreadStartsOneHedgeAndNotAll) {
  BeginHedging();
  Pass(10 * kSilence);
  EXPECT_THAT(Requests(), ElementsAre(1, 1, 0));
  Reply(1, true);
}

TEST_F(RaceTest, AFailureAsksTheNextAtOnceUntilNoneIsLeft) {
  BeginHedging();
  Pass(kSilence);
  Reply(1, false);
  EXPECT_THAT(Requests(), ElementsAre(1, 1, 1));
  Reply(2, false);
  EXPECT_FALSE(end_);
  Reply(0, false);
  EXPECT_EQ(end_, End::kExhausted);
}

TEST_F(RaceTest, AServerIsNotAskedBeforeItIsDue) {
  due_ = {timer_.Now() + 1s, Deadline::max(), Deadline::max()};
  BeginHedging();
  Pass(1s - 1ns);
  EXPECT_THAT(Requests(), ElementsAre(0, 0, 0));
  Pass(1ns);
  Reply(0, true);
  EXPECT_THAT(Requests(), ElementsAre(1, 0, 0));
}

TEST_F(RaceTest, TheDeadlineCallsOffWhatRunsAndStartsNothing) {
  BeginHedging();
  Pass(kTimeout - 1ns);
  EXPECT_FALSE(end_);
  Pass(kSilence);
  EXPECT_EQ(end_, End::kLate);
  EXPECT_THAT(Requests(), ElementsAre(1, 1, 0));
  EXPECT_TRUE(servers_[0].called_off && servers_[1].called_off);
}

TEST_F(RaceTest, AStopEndsItAtOnce) {
  BeginHedging();
  stop_.request_stop();
  Pass(0s);
  EXPECT_EQ(end_, End::kStopped);
  EXPECT_THAT(Requests(), ElementsAre(1, 0, 0));
}

TEST_F(RaceTest, AQuorumLingersForThoseExpected) {
  BeginGathering(2, {true, true, true});
  Reply(0, true);
  Pass(10 * kLinger);
  Reply(1, true);
  Pass(kLinger - 1ns);
  EXPECT_FALSE(returned_);
  Pass(1ns);
  EXPECT_TRUE(servers_[2].called_off);
  EXPECT_THAT(Requests(), ElementsAre(1, 1, 1));
}

TEST_F(RaceTest, LingeringEndsWithTheLastThatIsExpected) {
  BeginGathering(1, {true, true, false});
  Reply(0, true);
  EXPECT_FALSE(returned_);
  Reply(1, true);
  EXPECT_EQ(votes_, 2);
  EXPECT_TRUE(servers_[2].called_off);
}

TEST_F(RaceTest, WithoutAQuorumEvenTheUnexpectedAreAwaited) {
  BeginGathering(2, {true, true, false});
  Reply(0, true);
  Reply(1, false);
  Pass(10 * kLinger);
  EXPECT_FALSE(returned_);
  Reply(2, false);
  EXPECT_THAT(Requests(), ElementsAre(1, 1, 1));
}

}  // namespace
}  // namespace lacuna::net
