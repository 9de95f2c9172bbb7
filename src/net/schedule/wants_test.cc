#include "net/schedule/wants.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

namespace lacuna::net {
namespace {

constexpr uint32_t kPieces = 2000;

Wants WantsOf(uint32_t seed) {
  std::minstd_rand random(seed);
  return {std::vector<uint64_t>(kPieces, 1000), random};
}

std::vector<uint32_t> OrderOf(uint32_t seed) {
  Wants wants = WantsOf(seed);
  PieceBits all = wants.NoPieces();
  for (uint32_t piece = 0; piece < kPieces; ++piece) wants.Mark(all, piece, true);
  std::vector<uint32_t> order;
  while (const auto piece = wants.Pick(all)) {
    order.push_back(*piece);
    wants.Store(*piece);
  }
  EXPECT_EQ(wants.missing(), 0);
  return order;
}

TEST(Wants, EachHostHasItsOwnOrderAndNoPieceComesMuchTooLate) {
  const std::vector<uint32_t> order = OrderOf(1);
  EXPECT_NE(order, OrderOf(2));
  std::vector<uint32_t> all(kPieces);
  std::iota(all.begin(), all.end(), 0);
  EXPECT_TRUE(std::ranges::is_permutation(order, all));
  for (uint32_t turn = 0; turn < kPieces; ++turn) EXPECT_LT(turn, order[turn] + (kPieces / 3));
}

TEST(Wants, APieceIsWantedAgainOnlyOnceEverySourceIsGivenUp) {
  Wants wants = WantsOf(1);
  PieceBits offered = wants.NoPieces();
  wants.Mark(offered, 700, true);
  wants.Expect(700);
  wants.Expect(700);
  wants.GiveUp(700);
  EXPECT_EQ(wants.Pick(offered), std::nullopt);
  wants.GiveUp(700);
  EXPECT_EQ(wants.Pick(offered), 700);
  EXPECT_TRUE(wants.Store(700));
  EXPECT_FALSE(wants.Store(700));
  EXPECT_EQ(wants.Pick(offered), std::nullopt);
}

TEST(Wants, ListsWhatNobodyOffers) {
  Wants wants = WantsOf(1);
  PieceBits offered = wants.NoPieces();
  for (uint32_t piece = 4; piece < kPieces; ++piece) wants.Mark(offered, piece, true);
  wants.Expect(1);
  EXPECT_EQ(wants.WantedExcept(offered), (PieceSet{0, 2, 3}));
}

TEST(WantsTest, NeighboursAreAskedForOneGroupAfterAnother) {
  constexpr uint32_t kGroupPieces = 8;
  std::minstd_rand random(1);  // NOLINT(*-msc51-cpp, *-random-generator-seed)
  std::vector<bool> joined(400);
  for (uint32_t piece = 0; piece < joined.size(); ++piece)
    joined[piece] = piece % kGroupPieces != 0;
  Wants wants(std::vector<uint64_t>(joined.size(), 1), random, joined);
  PieceBits offered = wants.NoPieces();
  for (uint32_t piece = 0; piece < wants.size(); ++piece) wants.Mark(offered, piece, true);
  while (wants.missing() > 0) {
    const uint32_t group = wants.Pick(offered).value() / kGroupPieces;
    for (uint32_t count = 0; count < kGroupPieces; ++count) {
      const uint32_t piece = wants.Pick(offered).value();
      ASSERT_EQ(piece / kGroupPieces, group);
      wants.Store(piece);
    }
  }
}

}  // namespace
}  // namespace lacuna::net
