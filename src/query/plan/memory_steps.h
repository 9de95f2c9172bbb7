// The quickest operators can't spill. A query that runs out of memory is planned again, each time
// with one more kind of them replaced.
#pragma once

#include <cstdint>
#include <functional>

#include "duckdb/planner/logical_operator.hpp"
#include "query/duck.h"

namespace lacuna::query {

// In the order in which they are tried.
enum class MemoryStep : uint8_t {
  kStreamAsofJoins,
  kReorderScansForWindows,
  kSortForLargeTops,
  kUseEnginesSorts,
  kLeaveBars,
  kUseEnginesGroups,
  // Only after the engine has been told to spill all it can, since it may fail once it has begun to
  // answer.
  kStreamAnyAsofJoin,
};

// For a planner that would do otherwise after this step. Only such steps are ever taken.
bool HasTakenStep(duck::ClientContext& context, MemoryStep step);

// Returns a function for an operator that finds its rows better left to the engine. Any thread may
// call it, before the answer has begun. It throws, and the next plan takes `step`.
std::function<void()> WayToDecline(duck::ClientContext& context, MemoryStep step);

// Which of an operator's rows are sure to come before the answer's first.
enum class BeforeAnswer : uint8_t { kNone, kFirst, kAll };
// For the operator's children. The root has kFirst.
BeforeAnswer BeforeAnswerBelow(const duck::LogicalOperator& op, BeforeAnswer own);

// Whether a planner has asked about any step.
bool MayTakeMemorySteps(duck::ClientContext& context);
// For the context's next plan. Returns false if nothing is left to try.
bool TakeMemoryStep(duck::ClientContext& context);

}  // namespace lacuna::query
