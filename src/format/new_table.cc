#include "format/new_table.h"

#include <algorithm>
#include <charconv>

namespace lacuna::format {
namespace {

std::string_view FirstVersionOf(const Root& root) {
  const auto found = root.properties.find(kFirstVersionProperty);
  return found == root.properties.end() ? std::string_view() : found->second;
}

}  // namespace

uint64_t FirstVersionNumber(const Root& root) {
  const std::string_view digits = FirstVersionOf(root);
  uint64_t number = 0;
  std::from_chars(digits.begin(), digits.end(), number);
  return number;
}

bool SameTable(const Root& one, const Root& other) {
  if (one.number > other.number) return SameTable(other, one);
  if (one.uuid != other.uuid || FirstVersionOf(one) != FirstVersionOf(other)) return false;
  if (!FirstVersionOf(one).empty()) return true;
  // Earlier releases did not set the property. But only a new table gives a column id out again.
  return std::ranges::none_of(other.columns, [&](const Column& column) {
    return column.added_at > one.number && column.id < one.next_column_id;
  });
}

}  // namespace lacuna::format
