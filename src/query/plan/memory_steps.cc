#include "query/plan/memory_steps.h"

#include <atomic>
#include <map>
#include <utility>

#include "duckdb/main/client_context_state.hpp"

namespace lacuna::query {
namespace {

struct Steps : duck::ClientContextState {
  static Steps& Of(duck::ClientContext& context) {
    return *context.registered_state->GetOrCreate<Steps>("lacuna memory steps");
  }

  std::map<MemoryStep, bool> is_taken;
  std::atomic<bool> has_declined = false;
};

}  // namespace

bool HasTakenStep(duck::ClientContext& context, MemoryStep step) {
  return Steps::Of(context).is_taken[step];
}

std::function<void()> WayToDecline(duck::ClientContext& context) {
  return [&steps = Steps::Of(context)] {
    steps.has_declined = true;
    throw duck::OutOfMemoryException("these rows are better sorted than merged");
  };
}

bool TakeMemoryStep(duck::ClientContext& context) {
  if (Steps::Of(context).has_declined.exchange(false))
    return Steps::Of(context).is_taken[MemoryStep::kUseEnginesSorts] = true;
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
