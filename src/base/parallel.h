#pragma once

#include <cstddef>
#include <functional>

#include "base/result.h"

namespace lacuna {

// The processors that this process may run on, within its control group's quota.
size_t CoreCount();

// Calls `task` for 0 to count - 1, started in order, on at most `threads_max` threads including the
// caller's. After an error no further task starts, and the first error is returned.
Status ParallelFor(size_t count, size_t threads_max, const std::function<Status(size_t)>& task);

}  // namespace lacuna
