// Chooses the ASOF joins that run as order/streamed_asof.h describes: those that are too large for
// memory, and large ones whose right side is held, since it would fetch that in many small steps.
#pragma once

#include <span>

#include "duckdb/planner/operator/logical_comparison_join.hpp"
#include "query/plan/lineage.h"

namespace lacuna::query {

// During analysis. Returns whether the join will stream, and if so lists its right side's row
// groups.
bool PlanToStream(duck::ClientContext& context, duck::LogicalComparisonJoin& join,
                  std::span<const Lineage> left_scans, std::span<const Lineage> right_scans);

// Whether it is the right side of such a join.
bool IsLookedInto(duck::LogicalOperator& side);

}  // namespace lacuna::query
