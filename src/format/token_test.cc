#include "format/token.h"

#include <gtest/gtest.h>

#include "base/result_testing.h"

namespace lacuna::format {
namespace {

TEST(Token, SurvivesBeingPrintedAndParsed) {
  const Token token{"ticks", 42, Sha256("root")};
  EXPECT_EQ(token.ToString(), "ticks@42-" + token.root.Hex());
  EXPECT_EQ(Token::Parse(token.ToString()).value(), token);
}

TEST(Token, NumberAloneNamesAVersionButIsNoToken) {
  EXPECT_EQ(VersionName::Parse("Ticks@7").value(), (VersionName{"ticks", 7, std::nullopt}));
  EXPECT_FALSE(Token::Parse("ticks@7").ok());
}

TEST(Token, TagsAndTimesNameVersionsInOneSpelling) {
  const auto spelt = [](const char* text) { return VersionName::Parse(text).value().ToString(); };
  EXPECT_EQ(spelt("Ticks@EOD-0105.a"), "ticks@eod-0105.a");
  for (const char* text : {"t@2027-01-05T17:00:00Z", "t@2027-01-05 17:00z", "t@2027-01-05T12:00-05",
                           "t@2027-01-05 22:30:00.0009+05:30", "t@2027-01-06T01:00:00 +0800"}) {
    EXPECT_EQ(spelt(text), "t@2027-01-05T17:00:00Z");
  }
  EXPECT_EQ(spelt("t@2027-01-05T17:00:00.25Z"), "t@2027-01-05T17:00:00.250Z");
  EXPECT_EQ(VersionName::Parse("t@1970-01-01T00:00:01Z").value().time_ms, 1000);
  for (const char* text : {"t@2027-01-05", "t@2027-01-05T17:00:00", "t@2027-02-30T17:00Z",
                           "t@2027-01-05T24:00Z", "t@2027-01-05T17:00:00.Z", "t@_a", "t@a b"}) {
    EXPECT_FALSE(VersionName::Parse(text).ok()) << text;
  }
}

TEST(Token, MalformedVersionsAreRefused) {
  for (const char* text :
       {"", "ticks", "ticks@", "@1", "ticks@0", "ticks@01", "ticks@-1", "ticks@+1", "ticks@1x",
        "ticks@1-", "ticks@1-abc", "ticks@9223372036854775808", "../x@1", "a b@1", "ticks@1@2"}) {
    EXPECT_FALSE(VersionName::Parse(text).ok()) << text;
  }
}

TEST(Names, TableNamesCannotLeaveAFolder) {
  EXPECT_OK(CheckTableName("_ticks_2027"));
  EXPECT_OK(CheckTableName(std::string(kTableNameBytesMax, 'a')));
  EXPECT_FALSE(CheckTableName(std::string(kTableNameBytesMax + 1, 'a')).ok());
  for (const char* name : {"", ".", "..", "a/b", "a.b", "1a", "A", "a\n", "é"}) {
    EXPECT_FALSE(CheckTableName(name).ok()) << name;
  }
}

TEST(Names, FileNamesArePlainRelativePaths) {
  for (const char* name : {"a.parquet", "date=2027-01-05/part 0.PARQ", "café/日本.parquet", "a..b",
                           "it's \\ \"odd\""}) {
    EXPECT_OK(CheckFileName(name));
  }
  for (const char* name :
       {"", "/a", "a/", "a//b", "../a", "a/../b", "./a", "a\x1b[2J", "\xff", "a\nb"}) {
    EXPECT_FALSE(CheckFileName(name).ok()) << name;
  }
}

}  // namespace
}  // namespace lacuna::format
