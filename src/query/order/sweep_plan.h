// The order in which a sort takes in its parts, worked out from their bounds.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "query/order/block.h"
#include "query/order/parts.h"

namespace lacuna::query {

struct SweepPlan {
  struct Round {
    std::vector<uint32_t> parts;
    // No later round has a row whose first key comes before this. The last round has none.
    std::optional<duck::Value> frontier;
  };

  std::vector<Round> rounds;
  uint64_t room_bytes = 0;  // for the rows that are held
  size_t threads = 1;
  size_t overlap_max = 0;  // the most parts that may share a value of the first key
  // Guesses, which allow for no filter.
  uint64_t peak_bytes = 0;  // if each part were read once
  uint64_t total_bytes = 0;
};

SweepPlan PlanSweep(duck::ClientContext& context, const BlockShape& shape, const Parts& parts);

}  // namespace lacuna::query
