// A join that gives each left row the right rows of its key between two times.
//
// DuckDB tests every pair of rows that have the same key. This one indexes the right side as the
// ASOF join does, and finds each window by two searches. It keeps the right side in memory. A query
// that runs out of that is run again as window_join_buckets.h says, unless it needs prevailing
// rows.
#pragma once

#include <memory>
#include <span>

#include "duckdb/planner/binder.hpp"
#include "duckdb/planner/operator/logical_comparison_join.hpp"
#include "query/plan/lineage.h"
#include "query/series/windows.h"

namespace lacuna::query {

// Its conditions are the keys, the start, the end, and then any others.
struct WindowJoin : duck::LogicalComparisonJoin {
  using LogicalComparisonJoin::LogicalComparisonJoin;

  size_t keys = 0;
  WindowEnds ends;
  ExpressionPtr order;  // of the right rows, or a constant if none of them prevails
  std::shared_ptr<WindowCover> cover;
};

// These are for an optimized plan, in this order.
// Makes a WindowJoin of each join that gains by it.
void FindWindowJoins(duck::Binder& binder, duck::unique_ptr<duck::LogicalOperator>& plan);
// If `place` is one, may make its left side run first and prune the right. Returns false if the
// right side may prune the left, as in any join.
bool RunWindowsFirst(duck::Binder& binder, duck::unique_ptr<duck::LogicalOperator>& place,
                     std::span<const Lineage> right_scans);
// Gives each its operator, which also takes over what it can of an aggregate above it.
void IndexWindowJoins(duck::Binder& binder, duck::unique_ptr<duck::LogicalOperator>& plan);

}  // namespace lacuna::query
