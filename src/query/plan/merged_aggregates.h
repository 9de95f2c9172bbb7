// Answers the aggregates and top-Ns of a plan by merging partials. journal/reuse.md gives the
// reasons.
#pragma once

#include "duckdb/planner/binder.hpp"
#include "query/duck.h"

namespace lacuna::query {

// Call it once the scans have their waves. It computes each of them that has a Recipe and small
// partials, and puts the result in its place. It does so with no store too, so that the bits are
// the same. In Mode::kExplain it only counts what would be reused.
void MergeAggregates(duck::Binder& binder, duck::unique_ptr<duck::LogicalOperator>& plan);

}  // namespace lacuna::query
