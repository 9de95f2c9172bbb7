// An ORDER BY that streams: see merge_sweep.h.
#pragma once

#include <span>

#include "duckdb/execution/physical_plan_generator.hpp"
#include "duckdb/planner/bound_result_modifier.hpp"
#include "query/duck.h"

namespace lacuna::query {

// It gives these columns of `input`, and rows that tie keep their order. Null if the engine's sort
// is the better one, or the only one that can do it.
duck::PhysicalOperator* PlanMergedSort(duck::ClientContext& context,
                                       duck::PhysicalPlanGenerator& planner,
                                       duck::PhysicalOperator& input,
                                       std::span<const duck::BoundOrderByNode> order,
                                       std::span<const duck::idx_t> columns);

}  // namespace lacuna::query
