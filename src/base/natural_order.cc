#include "base/natural_order.h"

#include <algorithm>
#include <compare>
#include <utility>

namespace lacuna {
namespace {

bool IsDigit(char c) { return c >= '0' && c <= '9'; }

// Takes the digits off the start of `text`, and gives them without leading zeros.
std::string_view TakeNumber(std::string_view& text) {
  std::string_view digits(text.begin(), std::ranges::find_if_not(text, IsDigit));
  text.remove_prefix(digits.size());
  digits.remove_prefix(std::min(digits.find_first_not_of('0'), digits.size()));
  return digits;
}

std::strong_ordering CompareByValue(std::string_view a, std::string_view b) {
  while (!a.empty() && !b.empty()) {
    if (IsDigit(a.front()) && IsDigit(b.front())) {
      const std::string_view ours = TakeNumber(a);
      const std::string_view theirs = TakeNumber(b);
      if (ours != theirs) return std::pair(ours.size(), ours) <=> std::pair(theirs.size(), theirs);
      continue;
    }
    if (a.front() != b.front()) return a.substr(0, 1) <=> b.substr(0, 1);
    a.remove_prefix(1);
    b.remove_prefix(1);
  }
  return a.size() <=> b.size();
}

}  // namespace

bool NaturallyBefore(std::string_view a, std::string_view b) {
  const std::strong_ordering order = CompareByValue(a, b);
  return std::is_eq(order) ? a < b : std::is_lt(order);
}

}  // namespace lacuna
