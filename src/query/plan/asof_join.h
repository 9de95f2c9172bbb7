// DuckDB reads the right side of an ASOF join first, and that is often a table's whole history.
#pragma once

#include <span>

#include "duckdb/planner/binder.hpp"
#include "query/plan/lineage.h"

namespace lacuna::query {

// Makes the left side of the ASOF join `place` run first, into a CTE, so that its rows can prune
// the scans on the right as scan/asof_keys.h describes. Does nothing if bounds can't help any of
// them. `limit` is that of asof_limit.h, or null.
void RunLeftSideFirst(duck::Binder& binder, duck::unique_ptr<duck::LogicalOperator>& place,
                      std::span<const Lineage> right_scans, const duck::Expression* limit);
// The same for any join, whose caller has had its left side watched.
void PutLeftSideInCte(duck::Binder& binder, duck::unique_ptr<duck::LogicalOperator>& place);

}  // namespace lacuna::query
