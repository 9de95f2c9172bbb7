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

}  // namespace
}  // namespace lacuna::net
