#include "format/bounds.h"

#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <random>

#include "format/codec.h"
#include "format/schema.h"

namespace lacuna::format {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();

Bounds Between(Value min, Value max) {
  return {std::move(min), std::move(max), false, false, true};
}

bool Covers(const Bounds& bounds, const Value& value) {
  return bounds.may_have_value && (!bounds.min || *bounds.min <= value) &&
         (!bounds.max || value <= *bounds.max);
}

Bounds ThroughSeal(const Bounds& bounds) {
  ByteWriter out;
  WriteBounds(bounds, out);
  ByteReader in(out.view());
  Bounds read = ReadBounds(in);
  EXPECT_TRUE(in.done());
  return read;
}

Bounds ThroughPage(const Bounds& bounds) { return BoundsSet({{7, bounds}}).Get(7); }

TEST(BoundsTest, RangesAreApartOnlyIfEndsOfOneKindSaySo) {
  const Bounds low = Between(Int128{1}, Int128{5});
  EXPECT_TRUE(MayOverlap(low, Between(Int128{5}, Int128{9})));
  EXPECT_FALSE(MayOverlap(low, Between(Int128{6}, Int128{9})));
  EXPECT_FALSE(MayOverlap(Between(Int128{6}, Int128{9}), low));
  EXPECT_TRUE(MayOverlap(low, Bounds()));
  EXPECT_TRUE(MayOverlap(low, Between(2.0, 3.0)));
}

TEST(Bounds, SealKeepsNumbersAndShortStringsExactly) {
  const Int128 largest = std::numeric_limits<Int128>::max();
  for (const Bounds& bounds :
       {Bounds{}, Bounds::NoRows(), Bounds::AllNull(), Between(-largest - 1, largest),
        Between(Int128{-5}, Int128{-5}), Between(-kInfinity, kInfinity), Between(0.1, 0.7),
        Between("", ""), Between("AAPL", "AMZN"), Bounds{std::nullopt, "z"}, Bounds{2.5}}) {
    EXPECT_EQ(ThroughSeal(bounds), bounds);
  }
}

TEST(Bounds, ContradictoryEndsBecomeUnbounded) {
  for (const Bounds& bounds :
       {Between(Int128{2}, Int128{1}), Between(Int128{1}, 2.0), Between(std::nan(""), 1.0)}) {
    EXPECT_EQ(ThroughSeal(bounds), (Bounds{{}, {}, false, false, true}));
  }
}

TEST(Bounds, StoredStringsCoverTheOriginals) {
  std::mt19937 random(1);
  const auto text = [&](std::string prefix) {
    for (size_t left = random() % 80; left > 0; --left)
      prefix += "\x00\x7f\xfe\xff\xff\xff"[random() % 6];
    return prefix;
  };
  for (int round = 0; round < 20'000; ++round) {
    const std::string prefix = round % 2 == 0 ? text("") : "";
    const auto [min, max] = std::minmax({text(prefix), text(prefix)});
    for (const Bounds& stored : {ThroughSeal(Between(min, max)), ThroughPage(Between(min, max))}) {
      ASSERT_TRUE(Covers(stored, min) && Covers(stored, max)) << round;
      ASSERT_LE(std::get<std::string>(*stored.min).size(), 64U);
    }
  }
}

TEST(Bounds, RoundedDoublesCoverTheOriginalsAndKeepTheirSign) {
  std::mt19937_64 random(2);
  for (int round = 0; round < 200'000; ++round) {
    const uint64_t bits = random();
    const auto a = std::bit_cast<double>(bits);
    const auto b = std::bit_cast<double>(bits ^ (random() >> (random() % 64)));
    if (std::isnan(a) || std::isnan(b)) continue;
    const Bounds stored = ThroughPage(Between(std::min(a, b), std::max(a, b)));
    ASSERT_TRUE(Covers(stored, a) && Covers(stored, b)) << a << " " << b;
    ASSERT_EQ(std::get<double>(stored.min.value()) > 0, std::min(a, b) > 0) << a << " " << b;
  }
}

TEST(Bounds, RoundingAddsAtMostASixtyFourthOfTheRange) {
  const Bounds hour = ThroughPage(Between(1.8e9 + 0.123, 1.8e9 + 3599.9));
  EXPECT_FALSE(Covers(hour, 1.8e9 - (3600.0 / 64)));
  EXPECT_FALSE(Covers(hour, 1.8e9 + 3600 + (3600.0 / 64)));
}

TEST(Bounds, UnionKeepsWhatEitherMayHave) {
  const Bounds low = Between(Int128{1}, Int128{2});
  EXPECT_EQ(Union(low, Between(Int128{5}, Int128{9})), Between(Int128{1}, Int128{9}));
  EXPECT_EQ(Union(Bounds::NoRows(), low), low);
  EXPECT_EQ(Union(low, Bounds::AllNull()), (Bounds{Int128{1}, Int128{2}, true, false, true}));
  EXPECT_EQ(Union(low, Bounds{}), Bounds{});
  EXPECT_FALSE(Union(low, Between(0.5, 0.6)).min.has_value());
}

TEST(BoundsSet, AbsentAndDamagedEntriesAreUnknown) {
  const BoundsSet set({{900, Bounds::AllNull()}, {3, Between(Int128{1}, Int128{2})}});
  EXPECT_EQ(set.Get(3), Between(Int128{1}, Int128{2}));
  EXPECT_EQ(set.Get(900), Bounds::AllNull());
  EXPECT_EQ(set.Get(4), Bounds{});
  EXPECT_EQ(BoundsSet::FromBytes(set.bytes().substr(0, 3)).Get(3), Bounds{});
}

TEST(ConvertBounds, FollowsWideningOrGivesUp) {
  const Bounds bounds = Between(Int128{-3}, Int128{70});
  EXPECT_EQ(ConvertBounds(bounds, "INTEGER", "BIGINT"), bounds);
  EXPECT_EQ(ConvertBounds(bounds, "TIMESTAMP", "TIMESTAMP_NS"), bounds);
  EXPECT_EQ(ConvertBounds(bounds, "INTEGER", "DOUBLE"), Between(-3.0, 70.0));
  EXPECT_EQ(ConvertBounds(bounds, "DECIMAL(9,1)", "DECIMAL(18,3)"),
            Between(Int128{-300}, Int128{7000}));
  EXPECT_EQ(ConvertBounds(bounds, "DATE", "TIMESTAMP"), (Bounds{{}, {}, false, false, true}));
  EXPECT_FALSE(HoldBoundsAlike("DECIMAL(9,2)[]", "DECIMAL(9,2)"));
  EXPECT_TRUE(HoldBoundsAlike("TIMESTAMP", "TIMESTAMPTZ_NS"));
}

}  // namespace
}  // namespace lacuna::format
