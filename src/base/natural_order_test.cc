#include "base/natural_order.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace lacuna {
namespace {

TEST(NaturalOrder, ComparesNumbersByValueAndAllElseByBytes) {
  const std::vector<std::string> names = {"",
                                          "00000-2-b",
                                          "00000-10-a",
                                          "hour=9/b",
                                          "hour=10/a",
                                          "part",
                                          "part-0",
                                          "part-02",
                                          "part-2",
                                          "part-2.parquet",
                                          "part-10",
                                          "part-99999999999999999999999",
                                          "part-100000000000000000000000",
                                          "part-a",
                                          "part-\xc3\xa9"};
  for (size_t i = 0; i < names.size(); ++i) {
    for (size_t j = 0; j < names.size(); ++j)
      EXPECT_EQ(NaturallyBefore(names[i], names[j]), i < j) << names[i] << " and " << names[j];
  }
}

}  // namespace
}  // namespace lacuna
