#include "format/value_set.h"

#include <gtest/gtest.h>

#include "format/bounds.h"

namespace lacuna::format {
namespace {

std::vector<uint32_t> Hashes(int first, int count) {
  std::vector<uint32_t> hashes;
  for (int i = first; i < first + count; ++i) hashes.push_back(HashForValueSet(std::to_string(i)));
  return hashes;
}

int Admitted(const std::string& bytes, int first, int count) {
  const ValueSet set(bytes);
  int admitted = 0;
  for (const uint32_t hash : Hashes(first, count)) admitted += set.MayHaveAny({&hash, 1}) ? 1 : 0;
  return admitted;
}

TEST(ValueSet, HasEveryMemberAndFewOthers) {
  for (const int count : {1, 100, 2047, 10'000}) {
    const std::string set = EncodeValueSet(Hashes(0, count));
    EXPECT_EQ(Admitted(set, 0, count), count);
    EXPECT_LT(Admitted(set, count, 100'000), 500);
    EXPECT_LE(set.size(), 5 + (2 * count));
  }
}

TEST(ValueSet, AUnionOfDifferentWidthsHasBoth) {
  const std::string both =
      UniteValueSets(EncodeValueSet(Hashes(0, 10)), EncodeValueSet(Hashes(10, 3000)));
  EXPECT_EQ(Admitted(both, 0, 3010), 3010);
  EXPECT_LT(Admitted(both, 3010, 1000), 100);
  EXPECT_EQ(UniteValueSets(both, ""), "");
}

TEST(ValueSet, MalformedBytesRuleOutNothing) {
  const std::string set = EncodeValueSet(Hashes(0, 50));
  for (size_t size = 0; size < set.size(); ++size)
    EXPECT_EQ(Admitted(set.substr(0, size), 50, 9), 9);
}

TEST(ValueSet, TravelsWithAFilesBoundsButNotIntoAUnion) {
  const Bounds text{"a", "z", false, false, true, EncodeValueSet(Hashes(0, 5))};
  const Bounds number{Int128{1}, Int128{2}, false, false, true};
  const std::vector<std::pair<uint32_t, Bounds>> columns = {{0, number}, {3, text}, {4, number}};
  const BoundsSet set(columns);
  EXPECT_EQ(set.All(), columns);
  EXPECT_EQ(set.Get(3), text);
  EXPECT_EQ(set.Get(4), number);
  EXPECT_EQ(Union(text, Bounds::NoRows()).value_set, "");
}

}  // namespace
}  // namespace lacuna::format
