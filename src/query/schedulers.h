// Which threads run a plan. DuckDB gives every plan the same ones, as many as could all sort at
// once.
//
// A small plan runs on the thread that asked for it: for a few milliseconds of work, waking others
// costs more than it gains. A light plan, which keeps no rows, may get more threads.
#pragma once

#include <cstddef>

#include "query/duck.h"

namespace lacuna::query {

// Once for each database. Lets one light plan at a time have up to `threads_max` threads, where
// DuckDB's memory limit leaves the others fewer.
void StartLightScheduler(duck::DatabaseInstance& database, size_t threads_max);

// Decides who runs the context's next plan. Call it after planning and before any task is made.
void ChooseScheduler(duck::ClientContext& context, const duck::PhysicalOperator& plan);

// Whether the plan's tasks run only when the calling thread asks for one.
bool RunsSolo(duck::ClientContext& context);

}  // namespace lacuna::query
