#include "fill/peer/site/index.h"

#include <gtest/gtest.h>

namespace lacuna::fill::peer::site {
namespace {

using namespace std::chrono_literals;
using State = Finding::State;
using Found = std::pair<State, net::HostId>;

constexpr Key kKey = 7;
constexpr Found kYours{State::kYours, 0};

net::Contact Host(uint16_t number) { return {number, {"10.0.0.1", number}}; }

class IndexTest : public testing::Test {
 protected:
  Found Claim(uint16_t host, Ask ask = {}, Key key = kKey) {
    ask.from = Host(host);
    ask.keys = {key};
    ask.claimable = ask.take = 1;
    const Answer answer = index_.On(ask, now_);
    const Finding finding = answer.findings.at(0);
    return {finding.state, finding.source == 0 ? 0 : answer.sources.at(finding.source - 1).host};
  }

  Deadline now_ = Deadline(1h);
  Index index_{net::kTuning, now_, 1};
};

TEST_F(IndexTest, APieceGoesToOneHostUntilItsClaimLapsesOrIsGivenUp) {
  EXPECT_EQ(Claim(1), kYours);
  now_ += 700ms;
  index_.On(Tell{Host(1), Tell::News::kFetching, {kKey}}, now_);
  now_ += 700ms;
  EXPECT_EQ(Claim(2), Found(State::kComing, 1));
  now_ += 700ms;
  EXPECT_EQ(Claim(2), kYours);
  EXPECT_EQ(Claim(3), Found(State::kComing, 2));
  index_.On(Tell{Host(2), Tell::News::kGivenUp, {kKey}}, now_);
  EXPECT_EQ(Claim(3), kYours);
}

TEST_F(IndexTest, OnlyAFarSmallerFillTakesAClaimOver) {
  EXPECT_EQ(Claim(1, {.fill_bytes = 1'000'000'000}), kYours);
  EXPECT_EQ(Claim(2, {.fill_bytes = 200'000'000}), Found(State::kComing, 1));
  EXPECT_EQ(Claim(3, {.fill_bytes = 4'000'000}), kYours);
  EXPECT_EQ(Claim(4, {.fill_bytes = 1000}), Found(State::kComing, 3));
}

TEST_F(IndexTest, ASlowFetcherIsTakenOverFromOnce) {
  EXPECT_EQ(Claim(1), kYours);
  EXPECT_EQ(Claim(2, {.overdue_ms = 300}), Found(State::kComing, 1));
  now_ += 400ms;
  EXPECT_EQ(Claim(2, {.overdue_ms = 300}), kYours);
  now_ += 400ms;
  EXPECT_EQ(Claim(3, {.overdue_ms = 300}), Found(State::kComing, 2));
}

TEST_F(IndexTest, AskersCorrectWhatItSaysOfHolders) {
  for (const uint16_t host : {1, 2}) index_.On(Tell{Host(host), Tell::News::kHeld, {kKey}}, now_);
  now_ += 2h;
  EXPECT_EQ(Claim(3, {.lacking = {1}}), Found(State::kHeld, 2));
  EXPECT_EQ(Claim(3, {.gone = {2}}), kYours);
  EXPECT_EQ(Claim(3, {.fresh_ms = 1000}), kYours);
  EXPECT_EQ(Claim(4), Found(State::kHeld, 2));
  now_ += 2h;
  EXPECT_EQ(Claim(4), kYours);
}

TEST_F(IndexTest, ACrowdIsSpreadOverItsEarlierMembers) {
  std::map<net::HostId, int> followers;
  for (uint16_t host = 1; host <= 3000; ++host) {
    const net::HostId source = Claim(host, {.first = true}).second;
    ASSERT_LT(source, host);
    ASSERT_LT(++followers[source], 16);
  }
}

TEST(Holders, ItKeepsEveryKeyUntilItIsFullAndThenTheNewest) {
  constexpr uint32_t kEntriesMax = 1U << 17U;
  Holders holders(kEntriesMax);
  std::vector<Key> keys;
  const auto add = [&](size_t count) {
    while (keys.size() < count) {
      keys.push_back(FastHash(std::to_string(keys.size())));
      holders.Add(keys.back(), 0).told_at = static_cast<uint32_t>(keys.size());
    }
  };
  for (const size_t count : {kEntriesMax / 2, 2 * kEntriesMax}) {
    add(count);
    for (const Key key : std::span(keys).last(kEntriesMax / 2)) ASSERT_TRUE(holders.Find(key));
  }
  EXPECT_FALSE(holders.Find(keys[0]));
  EXPECT_EQ(holders.memory_bytes(), 20 * kEntriesMax);
}

TEST(Note, EachKindSurvivesARoundTripAndNoPartOfOneIsTaken) {
  const std::vector<Note> notes = {
      {Ask{1, Host(2), {3, 4}, 2, 1, 99, true, true, 5, {6}, {7}}, true, 8, {9}},
      {Answer{1, 2, 3, {Host(4)}, {{State::kHeld, 1}, {State::kYours}}}},
      {Tell{Host(1), Tell::News::kGivenUp, {2}}},
      {Signal::kLeaving}};
  for (const Note& note : notes) {
    const std::string bytes = EncodeNote(note);
    EXPECT_TRUE(DecodeNote(bytes).value() == note);
    for (size_t size = 0; size < bytes.size(); ++size) {
      EXPECT_FALSE(DecodeNote(bytes.substr(0, size)).ok());
    }
  }
  EXPECT_FALSE(DecodeNote(EncodeNote({Answer{.findings = {{State::kHeld, 1}}}})).ok());
}

}  // namespace
}  // namespace lacuna::fill::peer::site
