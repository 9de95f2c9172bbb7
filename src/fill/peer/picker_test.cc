#include "fill/peer/picker.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <set>

namespace lacuna::fill::peer {
namespace {

constexpr uint32_t kPieces = 2000;

std::vector<uint32_t> PickAll(uint64_t seed) {
  Picker picker(kPieces, seed);
  PieceBits all = picker.NoPieces();
  for (uint32_t piece = 0; piece < kPieces; ++piece) picker.Mark(all, piece, true);
  std::vector<uint32_t> order;
  while (const auto piece = picker.Pick(all)) {
    order.push_back(*piece);
    picker.SetWanted(*piece, false);
  }
  return order;
}

TEST(Picker, PicksEachPieceOnceAndLeavesNoEarlyOneForTheEnd) {
  const std::vector<uint32_t> order = PickAll(1);
  EXPECT_EQ(order.size(), kPieces);
  EXPECT_EQ(std::set(order.begin(), order.end()).size(), kPieces);
  EXPECT_GT(*std::min_element(order.end() - (kPieces / 20), order.end()), kPieces * 3 / 4);
}

TEST(Picker, HostsDifferEnoughToHaveSomethingForEachOther) {
  const std::vector<uint32_t> one = PickAll(1);
  const std::vector<uint32_t> other = PickAll(2);
  const std::set half(one.begin(), one.begin() + (kPieces / 2));
  EXPECT_GT(std::count_if(other.begin(), other.begin() + (kPieces / 2),
                          [&](uint32_t piece) { return !half.contains(piece); }),
            kPieces / 20);
}

TEST(Picker, PicksOnlyWhatIsOfferedAndWanted) {
  Picker picker(4, 1);
  PieceBits offered = picker.NoPieces();
  EXPECT_FALSE(picker.Pick(offered));
  picker.Mark(offered, 1, true);
  picker.Mark(offered, 2, true);
  picker.SetWanted(1, false);
  picker.SetWanted(3, false);
  EXPECT_EQ(picker.Pick(offered), 2);
  EXPECT_EQ(picker.Unoffered(std::array<const PieceBits*, 1>{&offered}), net::PieceSet{0});
}

}  // namespace
}  // namespace lacuna::fill::peer
