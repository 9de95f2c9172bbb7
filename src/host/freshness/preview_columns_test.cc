#include "host/freshness/preview_columns.h"

#include <gtest/gtest.h>

namespace lacuna::host {
namespace {

using Names = std::vector<std::string>;

TEST(PreviewColumnsTest, NoValueLeavesTheHost) {
  EXPECT_EQ(
      NamesInSql(R"(SELECT "Bid Px", größe FROM t WHERE sym='it''s secret' AND x>12e3 OR 'open)"),
      (Names{"and", "bid px", "from", "größe", "or", "select", "sym", "t", "where", "x"}));
}

TEST(PreviewColumnsTest, AKnownTableGivesItsOwnColumnsUnderTheirStoredNames) {
  format::Root root;
  root.columns = {
      {.name = "Price"}, {.name = "size", .stored_names = {{"qty"}, {"size"}}}, {.name = "ts"}};
  EXPECT_EQ(ColumnsToPreview(NamesInSql("SELECT price * size AS own FROM t"), &root),
            (Names{"Price", "qty", "size"}));
}

}  // namespace
}  // namespace lacuna::host
