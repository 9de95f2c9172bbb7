#include "sync/misreadings.h"

#include <algorithm>
#include <array>
#include <string_view>

namespace lacuna::sync {
namespace {

bool HasMisreadType(std::string_view type) {
  constexpr std::array kMarks = {"metadata BLOB", R"(STRUCT("key" )"};
  return std::ranges::any_of(kMarks,
                             [&](const char* mark) { return type.find(mark) != type.npos; });
}

bool HasLowestTime(std::string_view type, const format::Bounds& bounds) {
  constexpr std::array kUnitsNanos = {1, 1'000, 1'000'000};
  const auto is_lowest = [&](int unit) {
    return bounds.min == format::Value(format::Int128{INT64_MIN} * unit);
  };
  return (type.starts_with("TIMESTAMP") || type == "DURATION") &&
         std::ranges::any_of(kUnitsNanos, is_lowest);
}

}  // namespace

bool LooksMisread(const format::Root& root) {
  return std::ranges::any_of(root.columns, [&](const format::Column& column) {
    return HasMisreadType(column.type) ||
           HasLowestTime(column.type, root.tree.summary.BoundsOf(column));
  });
}

}  // namespace lacuna::sync
