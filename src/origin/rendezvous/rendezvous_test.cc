#include "origin/rendezvous/rendezvous.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

namespace lacuna::origin {
namespace {

using std::chrono::milliseconds;

net::Announcement Wanting(net::HostId host, uint64_t first_key, uint32_t pieces) {
  net::Announcement announcement{.host = host,
                                 .address = {"10.0.0.1", static_cast<uint16_t>(host)},
                                 .keys = std::vector<uint64_t>(pieces),
                                 .unsourced = net::PieceSet(pieces)};
  std::iota(announcement.keys.begin(), announcement.keys.end(), first_key);
  std::iota(announcement.unsourced.begin(), announcement.unsourced.end(), 0);
  announcement.swarm = net::SwarmKey(announcement.keys);
  return announcement;
}

class RendezvousTest : public ::testing::Test {
 protected:
  // Through the wire format, both ways.
  net::Introduction Announce(const net::Announcement& sent, const std::string& table = "ticks") {
    const auto received = *net::DecodeAnnouncement(net::EncodeAnnouncement(sent));
    EXPECT_EQ(received, sent);
    return *net::DecodeIntroduction(
        net::EncodeIntroduction(*rendezvous_.Announce(table, received, now_)));
  }

  // Asks until nothing more is to be had, and returns the size of each lease.
  std::vector<size_t> LeaseAll(net::Announcement announcement) {
    std::vector<size_t> sizes;
    for (bool more = true; more; ++announcement.round) {
      const net::Introduction reply = Announce(announcement);
      sizes.push_back(reply.lease.size());
      std::erase_if(announcement.unsourced,
                    [&](uint32_t piece) { return std::ranges::binary_search(reply.lease, piece); });
      more = reply.more;
    }
    return sizes;
  }

  Rendezvous rendezvous_{{}, 1};
  Deadline now_ = Clock::now();
};

TEST_F(RendezvousTest, AHerdOfAnySizeIsLeasedEachChunkOnceOrTwiceOnAnEvenGraph) {
  constexpr net::HostId kHosts = 4000;
  std::vector<int> leases(2000);
  std::map<net::HostId, int> degrees;
  for (net::HostId host = 1; host <= kHosts; ++host) {
    const net::Introduction reply = Announce(Wanting(host, 0, 2000));
    for (const uint32_t piece : reply.lease) ++leases[piece];
    for (const net::Contact& contact : reply.contacts) ++degrees[contact.host];
    degrees[host] += static_cast<int>(reply.contacts.size());
    if (host > 100) {
      ASSERT_GE(reply.contacts.size(), 8);
    }
  }
  EXPECT_GE(std::ranges::min(leases), 1);
  EXPECT_LE(std::ranges::max(leases), 2);
  for (const auto& [host, degree] : degrees) EXPECT_LE(degree, 40) << host;
}

TEST_F(RendezvousTest, AHostThatIsAloneGetsEverythingInThreeLeases) {
  EXPECT_EQ(LeaseAll(Wanting(1, 0, 2048)), (std::vector<size_t>{64, 512, 1472}));
}

TEST_F(RendezvousTest, AnAnnouncementThatArrivesTwiceIsLeasedOnce) {
  const net::Introduction first = Announce(Wanting(1, 0, 2048));
  EXPECT_EQ(Announce(Wanting(1, 0, 2048)), first);
  EXPECT_EQ(rendezvous_.pieces_leased(), 64);
  EXPECT_NE(Announce(Wanting(2, 0, 2048)).lease, first.lease);
}

TEST_F(RendezvousTest, HostsThatOverlapMeetAndAreLeasedOnlyTheDifference) {
  LeaseAll(Wanting(1, 0, 100));
  LeaseAll(Wanting(2, 1000, 100));
  const auto sizes = LeaseAll(Wanting(3, 70, 100));
  EXPECT_EQ(std::reduce(sizes.begin(), sizes.end()), 70);
  std::set<net::HostId> met;
  for (const auto& contact : Announce(Wanting(4, 50, 100)).contacts) met.insert(contact.host);
  EXPECT_EQ(met, (std::set<net::HostId>{1, 3}));
}

TEST_F(RendezvousTest, AHostThatSharesOnlyPartOfItsListGetsTheRestInTwoLeases) {
  LeaseAll(Wanting(1, 0, 48));
  EXPECT_EQ(LeaseAll(Wanting(2, 0, 2048)), (std::vector<size_t>{64, 1936}));
}

TEST_F(RendezvousTest, WhatAHostFetchedWithoutALeaseIsNotLeasedToTheNext) {
  net::Announcement first = Wanting(1, 0, 640);
  Announce(first);
  first.round = 1;
  first.unsourced.clear();
  Announce(first);
  EXPECT_TRUE(Announce(Wanting(2, 0, 640)).lease.empty());
}

TEST_F(RendezvousTest, HostsOfAnotherTableAreNeverNamed) {
  Announce(Wanting(1, 0, 10), "secret");
  EXPECT_TRUE(Announce(Wanting(2, 0, 10)).contacts.empty());
}

TEST_F(RendezvousTest, ReliefForStarvedHostsOpensGradually) {
  Announce(Wanting(1, 0, 1));
  std::vector<size_t> leases_by_second;
  for (uint32_t second = 0; second < 12; ++second) {
    size_t leases = 0;
    for (net::HostId host = 2; host < 1002; ++host) {
      net::Announcement starved = Wanting(host, 0, 1);
      starved.round = 1 + second;
      starved.starved = true;
      now_ += milliseconds(1);
      leases += Announce(starved).lease.size();
    }
    leases_by_second.push_back(leases);
  }
  EXPECT_EQ(leases_by_second[0], 0);
  EXPECT_LE(leases_by_second[1] + leases_by_second[2], 4);
  EXPECT_GT(leases_by_second.back(), 100);
}

TEST_F(RendezvousTest, APieceThatOthersAreFindingIsNotRelievedUntilAHostHasStarvedForLong) {
  Announce(Wanting(1, 0, 1));
  now_ += milliseconds(5000);
  net::Announcement fed = Wanting(2, 0, 1);
  fed.unsourced.clear();
  Announce(fed);
  net::Announcement starved = Wanting(3, 0, 1);
  starved.starved = true;
  starved.round = 1;
  EXPECT_TRUE(Announce(starved).lease.empty());
  starved.round = 5;
  EXPECT_EQ(Announce(starved).lease.size(), 1);
}

TEST_F(RendezvousTest, TheLargerTheSwarmTheLongerItsMetadataIsLeftToSpread) {
  const auto first_relieved_round = [&](uint64_t key, net::HostId hosts, bool linked) {
    net::Announcement announcement;
    for (net::HostId host = 1; host <= hosts; ++host) {
      announcement = Wanting(host, key, 1);
      announcement.metadata = true;
      Announce(announcement);
    }
    now_ += milliseconds(5000);
    announcement.starved = true;
    if (linked) announcement.linked = {1};
    for (announcement.round = 1; Announce(announcement).lease.empty();) ++announcement.round;
    return announcement.round;
  };
  EXPECT_EQ(first_relieved_round(0, 8, true), 1);
  EXPECT_EQ(first_relieved_round(1, 400, true), 4);
  EXPECT_EQ(first_relieved_round(2, 4000, true), 5);
  EXPECT_EQ(first_relieved_round(3, 4000, false), 1);
}

TEST_F(RendezvousTest, AHostThatDoesNotServeIsNeitherNamedNorCountedAsACopy) {
  net::Announcement taker = Wanting(1, 0, 1);
  taker.address = {};
  EXPECT_EQ(Announce(taker).lease.size(), 1);
  const net::Introduction reply = Announce(Wanting(2, 0, 1));
  EXPECT_TRUE(reply.contacts.empty());
  EXPECT_EQ(reply.lease.size(), 1);
}

TEST_F(RendezvousTest, ARestartedHostIsNotSentToItsOldSelf) {
  Announce(Wanting(1, 0, 1));
  net::Announcement again = Wanting(1, 0, 1);
  again.host = 99;
  const net::Introduction reply = Announce(again);
  EXPECT_TRUE(reply.contacts.empty());
  EXPECT_EQ(reply.lease.size(), 1);
}

TEST_F(RendezvousTest, MostContactsAreAtTheSameSite) {
  net::Introduction last;
  for (net::HostId host = 1; host <= 400; ++host) {
    net::Announcement announcement = Wanting(host, 0, 10);
    announcement.site = std::to_string(host % 10);
    last = Announce(announcement);
  }
  EXPECT_GE(std::ranges::count_if(last.contacts, [](const auto& c) { return c.host % 10 == 0; }),
            6);
}

TEST_F(RendezvousTest, AnUnknownSwarmAsksForItsKeysAndAnOldOneIsForgotten) {
  net::Announcement brief = Wanting(2, 0, 10);
  brief.keys.clear();
  EXPECT_TRUE(Announce(brief).send_keys);
  Announce(Wanting(1, 0, 10));
  EXPECT_EQ(Announce(brief).contacts.size(), 1);
  now_ += std::chrono::hours(1);
  EXPECT_TRUE(Announce(brief).send_keys);
}

TEST_F(RendezvousTest, AnAnnouncementThatContradictsItselfIsRefused) {
  net::Announcement wrong_keys = Wanting(1, 0, 10);
  ++wrong_keys.swarm;
  EXPECT_FALSE(rendezvous_.Announce("ticks", wrong_keys, now_).ok());
  net::Announcement past_the_end = Wanting(1, 0, 10);
  past_the_end.unsourced.push_back(10);
  EXPECT_FALSE(rendezvous_.Announce("ticks", past_the_end, now_).ok());
}

TEST(SwarmDirectory, StaysWithinItsLimits) {
  SwarmDirectory directory({.entries_max = 1000, .members_max = 4}, 1);
  for (uint64_t key = 0; key < 100; ++key) {
    Swarm& swarm = directory.Add("ticks", key, Wanting(1, key * 10, 100).keys, Clock::now());
    for (uint16_t port = 1; port <= 10; ++port) {
      directory.Enrol(swarm, {.contact = {port, {"10.0.0.1", port}}});
    }
    EXPECT_EQ(swarm.members.size(), 4);
    directory.Trim(Clock::now());
    EXPECT_LE(directory.entries(), 1000);
  }
}

}  // namespace
}  // namespace lacuna::origin
