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
  for (auto& [step, is_taken] : Steps::Of(context).is_taken) {
    if (!std::exchange(is_taken, true)) return true;
  }
  // The sorts in ASOF and range joins spill only if told to beforehand. That makes them slower,
  // and leaves other sorts more runs to merge.
  return !std::exchange(duck::ClientConfig::GetConfig(context).force_external, true);
}

}  // namespace lacuna::query
