#include "fill/peer/assembler.h"

#include <gtest/gtest.h>

namespace lacuna::fill::peer {
namespace {

TEST(Assembler, APieceThatWasDroppedHalfWayCanBeSentAgain) {
  Assembler assembler;
  EXPECT_EQ(assembler.Add({1, 7, 4, "ab"}, 6).value(), std::nullopt);
  EXPECT_EQ(assembler.Add({1, 7, 3, "abc"}, 6).value(), std::nullopt);
  EXPECT_EQ(assembler.Add({1, 7, 0, "def"}, 6).value(), "abcdef");
  EXPECT_EQ(assembler.Add({1, 7, 0, "abcdef"}, 6).value(), "abcdef");
}

TEST(Assembler, TheEndOfAParcelThatWasNotWantedIsNoParcel) {
  Assembler assembler;
  EXPECT_EQ(assembler.Add({1, 7, 4, "ab"}, 0).value(), std::nullopt);
  EXPECT_EQ(assembler.Add({1, 7, 0, "cdef"}, 6).value(), std::nullopt);
  EXPECT_EQ(assembler.Add({1, 7, 0, "abcdef"}, 6).value(), "abcdef");
}

TEST(Assembler, AChunkCanBeReadInPlace) {
  Assembler assembler;
  EXPECT_TRUE(assembler.Room().empty());
  EXPECT_EQ(assembler.Add({1, 7, 4, "ab"}, 9).value(), std::nullopt);
  const std::span<char> room = assembler.Room();
  ASSERT_EQ(room.size(), 4);
  std::string_view("cde").copy(room.data(), 3);
  EXPECT_EQ(assembler.Add({1, 7, 1, {room.data(), 3}}, 9).value(), std::nullopt);
  EXPECT_EQ(assembler.Add({1, 7, 0, "f"}, 9).value(), "abcdef");
  EXPECT_TRUE(assembler.Room().empty());
}

TEST(Assembler, AChunkThatIsNoLongerWantedHasNoRoom) {
  Assembler assembler;
  EXPECT_EQ(assembler.Add({1, 7, 4, "ab"}, 6).value(), std::nullopt);
  EXPECT_EQ(assembler.Add({1, 7, 3, {assembler.Room().data(), 1}}, 0).value(), std::nullopt);
  EXPECT_TRUE(assembler.Room().empty());
}

TEST(Assembler, AParcelMayNotBeLongerThanItsPiece) {
  EXPECT_FALSE(Assembler().Add({1, 7, 0, "abcdefg"}, 6).ok());
  EXPECT_FALSE(Assembler().Add({1, 7, 5, "ab"}, 6).ok());
  EXPECT_FALSE(Assembler().Add({1, 7, UINT64_MAX, "ab"}, 6).ok());
}

}  // namespace
}  // namespace lacuna::fill::peer
