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
