#include "format/columns/widening.h"

#include <gtest/gtest.h>

#include <array>
#include <string_view>
#include <utility>

namespace lacuna::format {
namespace {

using Pair = std::pair<std::string_view, std::string_view>;

TEST(Widening, GoesOneWayOnly) {
  for (const auto& [narrow, wide] :
       {Pair{"TINYINT", "BIGINT"}, Pair{"UINTEGER", "BIGINT"}, Pair{"UTINYINT", "UBIGINT"},
        Pair{"FLOAT", "DOUBLE"}, Pair{"INTEGER", "DOUBLE"}, Pair{"DECIMAL(9,2)", "DECIMAL(12,4)"},
        Pair{"BIGINT", "DECIMAL(19,0)"}, Pair{"\"NULL\"", "VARCHAR[]"},
        Pair{"INTEGER[][]", "BIGINT[][]"},
        Pair{"STRUCT(b INTEGER)", "STRUCT(a INTEGER, b INTEGER)"},
        Pair{"MAP(VARCHAR, FLOAT)", "MAP(VARCHAR, DOUBLE)"},
        Pair{R"(STRUCT("a, (b" DECIMAL(4,1), c STRUCT(d INTEGER)[]))",
             R"(STRUCT("A, (b" DECIMAL(6,2), c STRUCT(d BIGINT)[]))"}}) {
    EXPECT_TRUE(HoldsWithoutLoss(wide, narrow, {})) << narrow;
    EXPECT_FALSE(HoldsWithoutLoss(narrow, wide, {})) << narrow;
  }
}

TEST(Widening, RefusesWhatCouldChangeAValue) {
  for (const auto& [a, b] :
       {Pair{"BIGINT", "DOUBLE"}, Pair{"INTEGER", "FLOAT"}, Pair{"BIGINT", "UBIGINT"},
        Pair{"TINYINT", "UINTEGER"}, Pair{"BIGINT", "DECIMAL(18,0)"}, Pair{"BIGINT", "VARCHAR"},
        Pair{"UBIGINT", "DECIMAL(19,0)"}, Pair{"DECIMAL(9,2)", "DECIMAL(9,4)"},
        Pair{"DECIMAL(9,2)", "DOUBLE"}, Pair{"DATE", "TIMESTAMP"}, Pair{"VARCHAR", "BLOB"},
        Pair{"TIMESTAMP", "TIMESTAMP WITH TIME ZONE"}, Pair{"TIMESTAMP[]", "TIMESTAMP_NS[]"},
        Pair{"STRUCT(a INTEGER)", "STRUCT(b INTEGER)"}, Pair{"INTEGER", "INTEGER[]"}}) {
    EXPECT_FALSE(HoldsWithoutLoss(a, b, {})) << a << " from " << b;
    EXPECT_FALSE(HoldsWithoutLoss(b, a, {})) << b << " from " << a;
  }
}

TEST(Widening, NanosecondsHoldOnlyTimesThatFit) {
  constexpr Int128 kYearNanos = Int128{365} * 86'400 * 1'000'000'000;
  const auto up_to = [](int years) { return Bounds{Int128{0}, kYearNanos * years}; };
  EXPECT_TRUE(HoldsWithoutLoss("TIMESTAMP_NS", "TIMESTAMP", up_to(60)));
  EXPECT_TRUE(HoldsWithoutLoss("TIMESTAMPTZ_NS", "TIMESTAMP WITH TIME ZONE", up_to(60)));
  EXPECT_TRUE(HoldsWithoutLoss("TIMESTAMP_NS", "TIMESTAMP", Bounds::AllNull()));
  EXPECT_FALSE(HoldsWithoutLoss("TIMESTAMP_NS", "TIMESTAMP", up_to(8000)));
  EXPECT_FALSE(HoldsWithoutLoss("TIMESTAMP_NS", "TIMESTAMP", {}));
  EXPECT_FALSE(HoldsWithoutLoss("TIMESTAMPTZ_NS", "TIMESTAMP", up_to(60)));
}

TEST(Widening, FindsAThirdTypeThatHoldsBoth) {
  for (const auto& [a, b, both] : std::initializer_list<std::array<std::string, 3>>{
           {"DECIMAL(5,2)", "DECIMAL(5,3)", "DECIMAL(6,3)"},
           {"UINTEGER", "INTEGER", "BIGINT"},
           {"UTINYINT", "TINYINT", "SMALLINT"},
           {"UBIGINT", "BIGINT", "DECIMAL(20,0)"},
           {"INTEGER", "DECIMAL(4,2)", "DECIMAL(12,2)"},
           {"INTEGER", "FLOAT", "DOUBLE"},
           {"MAP(INTEGER, UINTEGER[])", "MAP(BIGINT, INTEGER[])", "MAP(BIGINT, BIGINT[])"},
           {"DECIMAL(38,0)", "DECIMAL(38,2)", "none"},
           {"BIGINT", "DOUBLE", "none"},
           {"STRUCT(a INTEGER)", "STRUCT(a VARCHAR)", "none"}}) {
    EXPECT_EQ(CommonType({a}, {b}).value_or("none"), both);
    EXPECT_EQ(CommonType({b}, {a}).value_or("none"), both);
  }
}

}  // namespace
}  // namespace lacuna::format
