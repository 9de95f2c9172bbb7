#include "query/plan/memory_steps.h"

#include <atomic>
#include <map>
#include <optional>
#include <utility>

#include "duckdb/main/client_context_state.hpp"

namespace lacuna::query {
namespace {

struct Steps : duck::ClientContextState {
  static Steps& Of(duck::ClientContext& context) {
    return *context.registered_state->GetOrCreate<Steps>("lacuna memory steps");
  }

  std::map<MemoryStep, bool> is_taken;
  std::atomic<std::optional<MemoryStep>> declined_for;
};

}  // namespace

bool HasTakenStep(duck::ClientContext& context, MemoryStep step) {
  return Steps::Of(context).is_taken[step];
}

std::function<void()> WayToDecline(duck::ClientContext& context, MemoryStep step) {
  return [&steps = Steps::Of(context), step] {
    steps.declined_for = step;
    throw duck::OutOfMemoryException("these rows are better left to the engine's own operator");
  };
}

BeforeAnswer BeforeAnswerBelow(const duck::LogicalOperator& op, BeforeAnswer own) {
  if (own != BeforeAnswer::kFirst) return own;
  switch (op.type) {
    case duck::LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY:
    case duck::LogicalOperatorType::LOGICAL_TOP_N:
      return BeforeAnswer::kAll;
    case duck::LogicalOperatorType::LOGICAL_UNION:
    case duck::LogicalOperatorType::LOGICAL_RECURSIVE_CTE:
      return BeforeAnswer::kNone;
    default:
      return own;
  }
}

bool MayTakeMemorySteps(duck::ClientContext& context) {
  return !Steps::Of(context).is_taken.empty();
}

bool TakeMemoryStep(duck::ClientContext& context) {
  if (const auto step = Steps::Of(context).declined_for.exchange(std::nullopt))
    return Steps::Of(context).is_taken[*step] = true;
  // The sorts in ASOF and range joins spill only if told to beforehand. That makes them slower,
  // and leaves other sorts more runs to merge.
  bool& spills_all = duck::ClientConfig::GetConfig(context).force_external;
  for (auto& [step, is_taken] : Steps::Of(context).is_taken) {
    if (step == MemoryStep::kStreamAnyAsofJoin) {
      if (is_taken) return false;
      is_taken = std::exchange(spills_all, !spills_all);
      return true;
    }
    if (!std::exchange(is_taken, true)) return true;
  }
  return !std::exchange(spills_all, true);
}

}  // namespace lacuna::query
