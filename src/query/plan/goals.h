// Operators that need only some of their input's rows: LIMIT, top-N, min, max and count.
// Each function records that in the plan of the scan that `lineage` leads to.
#pragma once

#include "duckdb/planner/operator/logical_aggregate.hpp"
#include "duckdb/planner/operator/logical_limit.hpp"
#include "duckdb/planner/operator/logical_top_n.hpp"
#include "query/plan/lineage.h"

namespace lacuna::query {

void PlanLimit(duck::LogicalLimit& limit, const Lineage& lineage);
// Before PlanTopN. The optimizer has each scan below a top-N prune by the last key that the top-N
// has when the scan starts, which in a union depends on timing. This ends that.
void HideLastKeyFromScans(duck::LogicalTopN& top);
void PlanTopN(duck::ClientContext& context, duck::LogicalTopN& top, const Lineage& lineage);
// After that, for all the scans below one top-N. Where they stop at its last key, they run in turn.
// Otherwise what each fetches would depend on how far the others had come.
void PlanTurns(const std::vector<Lineage>& branches);
// May replace a count(*) with a constant.
void PlanAggregate(duck::ClientContext& context, duck::LogicalAggregate& op,
                   const Lineage& lineage);

// Whether the order of its input changes no result, but for rounding.
bool IgnoresOrder(const duck::LogicalAggregate& op);

}  // namespace lacuna::query
