#include "origin/catalog/punctuality.h"

#include <gtest/gtest.h>

#include "origin/catalog/etcd_link.h"

namespace lacuna::origin {
namespace {

using namespace std::chrono_literals;

void Repeat(Punctuality& punctuality, int rounds, Duration a, Duration b, Duration c) {
  for (int i = 0; i < rounds; ++i) punctuality.Note({{"a", a}, {"b", b}, {"c", c}});
}

TEST(Punctuality, AServerThatKeepsStallingIsSlowUntilItHasStopped) {
  Punctuality punctuality;
  Repeat(punctuality, 1, 1ms, 1ms, 1ms);
  Repeat(punctuality, 3, 400ms, 2ms, 1ms);
  EXPECT_FALSE(punctuality.IsSlow("a"));
  EXPECT_FALSE(punctuality.IsPrompt("a"));
  Repeat(punctuality, 1, 400ms, 2ms, 1ms);
  Repeat(punctuality, 6, 1ms, 1ms, 1ms);
  EXPECT_TRUE(punctuality.IsSlow("a"));
  EXPECT_FALSE(punctuality.IsPrompt("a"));
  EXPECT_TRUE(punctuality.IsPrompt("b"));
  Repeat(punctuality, 1, 1ms, 1ms, 1ms);
  EXPECT_FALSE(punctuality.IsSlow("a"));
  EXPECT_TRUE(punctuality.IsPrompt("a"));
}

TEST(Punctuality, EveryOtherAnswerBeingLateIsEnough) {
  Punctuality punctuality;
  for (int round = 0; round < 8; ++round) Repeat(punctuality, 1, (round % 2) * 700ms, 1ms, 1ms);
  EXPECT_TRUE(punctuality.IsSlow("a"));
}

TEST(Punctuality, NobodyIsBlamedForDistanceOrForTheAskersOwnStalls) {
  Punctuality punctuality;
  Repeat(punctuality, 10, 300ms, 1ms, 1ms);
  EXPECT_TRUE(punctuality.IsPrompt("a"));
  Repeat(punctuality, 10, 1100ms, 700ms, 600ms);
  for (const char* server : {"a", "b", "c"}) EXPECT_FALSE(punctuality.IsSlow(server)) << server;
}

TEST(Punctuality, AnAskerThatLosesPacketsToMostServersFindsThemUnsteady) {
  Punctuality punctuality;
  Repeat(punctuality, 1, 1ms, 1ms, 1ms);
  Repeat(punctuality, 4, 1500ms, 1ms, 1ms);
  EXPECT_TRUE(punctuality.MostAreSteady());
  Repeat(punctuality, 4, 1500ms, 200ms, 1ms);
  EXPECT_TRUE(punctuality.IsSlow("a"));
  EXPECT_FALSE(punctuality.MostAreSteady());
}

TEST(Punctuality, AServerThatWasGoneStartsAfresh) {
  Punctuality punctuality;
  Repeat(punctuality, 1, 1ms, 1ms, 1ms);
  Repeat(punctuality, 8, 400ms, 1ms, 1ms);
  punctuality.Note({});
  Repeat(punctuality, 1, 400ms, 1ms, 1ms);
  EXPECT_FALSE(punctuality.IsSlow("a"));
  EXPECT_FALSE(punctuality.IsPrompt("a"));
}

TEST(EtcdVersion, OnlyThoseThatCanGiveStaleReadsAreRefused) {
  for (const char* version :
       {"3.4.20", "3.4.23", "3.4.41", "3.5.0", "3.5.3", "3.5.27", "3.6.0-rc.1", "3.6.8"}) {
    EXPECT_FALSE(etcd::CheckVersion(version).ok()) << version;
  }
  for (const char* version :
       {"3.4.3", "3.4.16", "3.4.19", "3.4.42", "3.5.28", "3.5.100", "3.6.9", "3.7.0", "", "x"}) {
    EXPECT_TRUE(etcd::CheckVersion(version).ok()) << version;
  }
}

TEST(NearnessTest, OnlyASteadyServerAtAnotherSiteIsWorthAMove) {
  using std::chrono::milliseconds;
  Punctuality servers;
  const auto note = [&](int near_ms) {
    servers.Note(
        {{"far", milliseconds(60)}, {"near", milliseconds(near_ms)}, {"next", milliseconds(9)}});
  };
  for (int round = 0; round < 8; ++round) {
    EXPECT_EQ(servers.Nearer("far"), std::nullopt);
    note(1);
  }
  EXPECT_EQ(servers.Nearer("far"), "near");
  EXPECT_EQ(servers.Nearer("next"), std::nullopt);
  note(500);
  EXPECT_EQ(servers.Nearer("far"), "next");
}

}  // namespace
}  // namespace lacuna::origin
