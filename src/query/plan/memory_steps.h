// The quickest operators can't spill. A query that runs out of memory is planned again, each time
// with one more kind of them replaced.
#pragma once

#include <cstdint>

#include "query/duck.h"

namespace lacuna::query {

// In the order in which they are tried.
enum class MemoryStep : uint8_t {
  kStreamAsofJoins,
  kReorderScansForWindows,
  kSortForLargeTops,
  kUseEnginesSorts
};

// For a planner that would do otherwise after this step. Only such steps are ever taken.
bool HasTakenStep(duck::ClientContext& context, MemoryStep step);

// For the context's next plan. Returns false if nothing is left to try.
bool TakeMemoryStep(duck::ClientContext& context);

}  // namespace lacuna::query
