// Ordering rows without comparing them. Tick data has few symbols, and each symbol's times already
// rise, so it is enough to count each symbol's rows and deal them out in the file's order.
#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "base/result.h"
#include "query/inspect/clause.h"

namespace lacuna::query {

// As Evaluator::Order. It returns false, having given the sink nothing, unless the keys take few
// values, or all but the last do and the last rises among the rows of each. Throws what the engine
// throws.
Result<bool> OrderByCounting(const BoundClause& keys, const InputParquet& file, size_t threads_max,
                             uint64_t memory_bytes_max,
                             const std::function<Status(std::span<const format::RowRef>)>& sink);

}  // namespace lacuna::query
