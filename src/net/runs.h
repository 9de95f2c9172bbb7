// Sets of version numbers, written short.
#pragma once

#include <cstdint>
#include <vector>

namespace lacuna::net {

// In JSON it is [first, last], or a bare number if they are the same.
struct Run {
  uint64_t first = 0;
  uint64_t last = 0;

  bool operator==(const Run&) const = default;
};

// Numbers must be added in ascending order.
inline void AddToRuns(uint64_t number, std::vector<Run>& runs) {
  if (runs.empty() || runs.back().last + 1 != number) runs.push_back({number});
  runs.back().last = number;
}

}  // namespace lacuna::net
