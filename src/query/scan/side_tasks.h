// Lends the engine's idle threads to one of its tasks.
#pragma once

#include <cstddef>
#include <functional>

#include "query/duck.h"

namespace lacuna::query {

// How many threads may share a query's work outside the engine's own operators.
size_t ThreadsBesideEngine(duck::ClientContext& context);

// Calls `task` with 0 to `count` - 1, and throws what any call threw. The calling thread takes
// those that no idle thread has, so a busy engine does not hold it up.
void RunSideTasks(duck::DatabaseInstance& database, size_t count,
                  const std::function<void(size_t)>& task);

}  // namespace lacuna::query
