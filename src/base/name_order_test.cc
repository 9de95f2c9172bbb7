#include "base/name_order.h"

#include <gtest/gtest.h>

namespace lacuna {
namespace {

void ExpectOrder(const std::vector<std::string>& expected) {
  std::vector<std::string> names(expected.rbegin(), expected.rend());
  SortByName(names);
  EXPECT_EQ(names, expected);
}

TEST(NameOrder, ComparesNumbersByValue) {
  ExpectOrder({"part", "part-0", "part-02", "part-2", "part-2.parquet", "part-10",
               "part-99999999999999999999999", "part-100000000000000000000000", "part-a"});
  ExpectOrder({"00000-2-b", "00000-10-a"});
  ExpectOrder({"h9", "h10", "h100"});
  ExpectOrder({"hour=9/b", "hour=9-late/a", "hour=10/a"});
}

TEST(NameOrder, KeepsIdsOfOneWidthInTheOrderOfTheirBytes) {
  ExpectOrder({"seg-00000009", "seg-0000000a", "seg-00000010", "summary"});
  ExpectOrder({"01943a10-7c2e", "01943a9f-0b11", "01944000-ffff"});
  ExpectOrder({"a/0f-9", "a/0f-10", "a/10-1", "b/2", "b/100"});
}

}  // namespace
}  // namespace lacuna
