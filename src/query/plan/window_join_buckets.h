// For a window join that is left to the engine, which can spill, but tests all pairs of a key's
// rows.
//
// Time is cut into buckets that no window is longer than. A window's rows then lie in the bucket of
// its start or in the next. So each right row is listed under its own bucket and the one before,
// and the bucket of the start becomes one more key.
#pragma once

#include "duckdb/planner/binder.hpp"
#include "query/plan/window_join_prevailing.h"

namespace lacuna::query {

// For an optimized join whose unmatched right rows are dropped. It does nothing unless both ends of
// the band lie at constant distances from one column.
void AddBucketsOfTime(duck::Binder& binder, duck::LogicalComparisonJoin& join, Band band);

}  // namespace lacuna::query
