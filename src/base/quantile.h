#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

namespace lacuna {

// The least value that `percent` of them do not exceed, or zero for none. It reorders them.
template <typename T>
T Percentile(std::vector<T>& values, size_t percent) {
  if (values.empty()) return {};
  const size_t rank = std::max<size_t>(((values.size() * percent) + 99) / 100, 1);
  const auto nth = values.begin() + static_cast<ptrdiff_t>(rank - 1);
  std::ranges::nth_element(values, nth);
  return *nth;
}

}  // namespace lacuna
