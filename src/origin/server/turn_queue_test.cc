#include "origin/server/turn_queue.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <list>

namespace lacuna::origin {
namespace {

using Ticket = TurnQueue::Ticket;
using State = Ticket::State;

class TurnQueueTest : public ::testing::Test {
 protected:
  Ticket& Ask(TurnQueue& admission, const std::string& client) {
    return tickets_.emplace_back(admission, client, [this, client] { decided_.push_back(client); });
  }
  size_t Count(State state) const { return std::ranges::count(tickets_, state, &Ticket::state); }
  void FinishOne() {
    tickets_.erase(std::ranges::find(tickets_, State::kAdmitted, &Ticket::state));
  }

  TurnQueue wide_{30, 1000};
  TurnQueue narrow_{1, 4};
  std::vector<std::string> decided_;
  std::list<Ticket> tickets_;
};

TEST_F(TurnQueueTest, OneClientLeavesAThirdOfTheTurnsForOthers) {
  for (int i = 0; i < 100; ++i) Ask(wide_, "greedy");
  EXPECT_EQ(Count(State::kAdmitted), 20);
  for (int i = 0; i < 10; ++i) EXPECT_EQ(Ask(wide_, std::to_string(i)).state(), State::kAdmitted);
  EXPECT_EQ(Ask(wide_, "late").state(), State::kWaiting);
}

TEST_F(TurnQueueTest, OnlyAClientWithNothingRunningTakesOverAnOldTurnAndOnlySoManyDo) {
  Ask(narrow_, "long");
  Ticket& second = Ask(narrow_, "long");
  second.TakeOverTurn(Deadline::max());
  EXPECT_EQ(second.state(), State::kWaiting);
  Ask(narrow_, "early").TakeOverTurn(Deadline::min());
  EXPECT_EQ(Count(State::kAdmitted), 1);
  for (int i = 0; i < 5; ++i) Ask(narrow_, std::to_string(i)).TakeOverTurn(Deadline::max());
  EXPECT_EQ(Count(State::kAdmitted), 5);
  EXPECT_EQ(narrow_.load().in_overtime, 4);
  FinishOne();
  EXPECT_EQ(Count(State::kAdmitted), 4);
  tickets_.clear();
  EXPECT_EQ(narrow_.load().admitted + narrow_.load().in_overtime, 0);
}

TEST_F(TurnQueueTest, WaitingClientsTakeTurnsHoweverMuchEachHasQueued) {
  for (const char* client : {"a", "a", "a", "a", "b"}) Ask(narrow_, client);
  for (int i = 0; i < 4; ++i) FinishOne();
  EXPECT_EQ(decided_, (std::vector<std::string>{"a", "b", "a", "a"}));
}

TEST_F(TurnQueueTest, AFullQueueTurnsAwayTheClientWithMostInIt) {
  for (int i = 0; i < 5; ++i) Ask(narrow_, "greedy");
  EXPECT_EQ(Ask(narrow_, "greedy").state(), State::kRefused);
  EXPECT_EQ(Ask(narrow_, "modest").state(), State::kWaiting);
  EXPECT_EQ(decided_, std::vector<std::string>{"greedy"});
  EXPECT_EQ(narrow_.load().waiting, 4);
}

TEST_F(TurnQueueTest, GivingUpAPlaceOrATurnFreesIt) {
  for (int i = 0; i < 9; ++i) Ask(narrow_, std::to_string(i % 3));
  tickets_.clear();
  EXPECT_EQ(narrow_.load().waiting + narrow_.load().admitted, 0);
  EXPECT_EQ(Ask(narrow_, "next").state(), State::kAdmitted);
}

}  // namespace
}  // namespace lacuna::origin
