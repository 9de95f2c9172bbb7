// Runs a small statement on the thread that asked for it.
//
// DuckDB hands each step of a plan to whichever worker wakes first. For a few milliseconds of work,
// those wake-ups and the workers' cold caches cost more than the steps could gain.
#pragma once

#include "query/duck.h"

namespace lacuna::query {

// Decides who runs the context's next plan. Call it after planning and before any task is made.
// If the plan is small, its tasks run only when the caller asks for one.
void ChooseScheduler(duck::ClientContext& context, const duck::PhysicalOperator& plan);

// Whether that was the choice.
bool RunsSolo(duck::ClientContext& context);

}  // namespace lacuna::query
