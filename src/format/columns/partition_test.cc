#include "format/columns/partition.h"

#include <gtest/gtest.h>

#include <vector>

namespace lacuna::format {
namespace {

std::string Inferred(const std::vector<std::string_view>& texts) {
  return InferPartitionType(texts);
}

TEST(Partition, FoldersGiveValuesAndFileNamesDoNot) {
  const std::vector<PartitionValue> expected = {
      {"sym", "A/B=%"}, {"venue", std::nullopt}, {"my key", "100%"}};
  EXPECT_EQ(*PartitionOf("x/sym=A%2FB%3d%25/=y/venue=__HIVE_DEFAULT_PARTITION__/my%20key=100%/k=v"),
            expected);
  EXPECT_TRUE(PartitionOf("a=1.parquet")->empty());
}

TEST(Partition, RefusesAmbiguousAndUnprintableFolders) {
  EXPECT_EQ(PartitionOf("a=1/A=2/f").error().reason, Reason::kBadPartition);
  EXPECT_EQ(PartitionOf("a=%ff/f").error().reason, Reason::kBadPartition);
}

TEST(Partition, InferenceLosesNothing) {
  EXPECT_EQ(Inferred({"7", "-12", ""}), "BIGINT");
  EXPECT_EQ(Inferred({"7", "007"}), "VARCHAR");
  EXPECT_EQ(Inferred({"99999999999999999999"}), "DECIMAL(38,0)");
  EXPECT_EQ(Inferred({"95", "97.5", "100.0", "-0.30000000000000004", "1e-07", "1.0E7"}), "DOUBLE");
  EXPECT_EQ(Inferred({"97.5", "nan", "-inf"}), "DOUBLE");
  EXPECT_EQ(Inferred({"97.50", "100.25"}), "DECIMAL(38,2)");
  EXPECT_EQ(Inferred({"0.1234567890123456789"}), "DECIMAL(38,19)");
  for (const char* other : {"1.10", "01.5", "12e34", "9007199254740993", ".5", "5.", "1e999"}) {
    EXPECT_EQ(Inferred({"1.1", other}), "VARCHAR") << other;
  }
  EXPECT_EQ(Inferred({"nan", "inf"}), "VARCHAR");
  EXPECT_EQ(Inferred({"-0"}), "VARCHAR");
  EXPECT_EQ(Inferred({"2027-01-05"}), "DATE");
  EXPECT_EQ(Inferred({"2027-02-30"}), "VARCHAR");
  EXPECT_EQ(Inferred({"2027-01-05", "2027-01-05 09:30:00.25"}), "TIMESTAMP");
  EXPECT_EQ(Inferred({"2027-01-05 09:30:00.123456789"}), "VARCHAR");
  EXPECT_EQ(Inferred({""}), "VARCHAR");
}

TEST(Partition, BoundsAreTheValueItself) {
  const auto min_of = [](const char* text, const char* type) {
    return ReadPartitionValue({"c", text}, type)->bounds.min;
  };
  EXPECT_EQ(min_of("1969-12-31", "DATE"), Value(Int128{-1}));
  EXPECT_EQ(min_of("1970-01-01T00:01:01.5", "TIMESTAMP"), Value(Int128{61'500'000'000}));
  EXPECT_EQ(min_of("07", "TINYINT"), Value(Int128{7}));
  EXPECT_EQ(min_of("-97.5", "DECIMAL(5,2)"), Value(Int128{-9750}));
  EXPECT_EQ(min_of("97.50", "DOUBLE"), Value(97.5));
  EXPECT_FALSE(ReadPartitionValue({"c", "1.005"}, "DECIMAL(5,2)").ok());
  EXPECT_FALSE(ReadPartitionValue({"c", "1000"}, "DECIMAL(5,2)").ok());
  EXPECT_EQ(min_of("", "VARCHAR"), Value(""));
  EXPECT_EQ(ReadPartitionValue({"c", ""}, "DATE")->bounds, Bounds::AllNull());
  EXPECT_FALSE(ReadPartitionValue({"c", "128"}, "TINYINT").ok());
  EXPECT_FALSE(ReadPartitionValue({"c", "1.5"}, "BIGINT").ok());
}

}  // namespace
}  // namespace lacuna::format
