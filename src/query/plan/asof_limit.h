// How far back an ASOF join with a tolerance has to look.
//
// With `t.ts >= q.ts AND q.ts > t.ts - INTERVAL 1 HOUR`, each left row has a *limit*, here an hour
// before it, and takes no right row from before that. So the right side needs no row from before
// the earliest limit. Without that, one key that has no recent row would send scan/asof_keys.h
// through the whole history. For a join that looks ahead, "earliest" and "before" are turned round.
#pragma once

#include <span>

#include "duckdb/planner/operator/logical_comparison_join.hpp"
#include "query/plan/lineage.h"

namespace lacuna::query {

// Before optimization. `join` has its time as its last condition, and each of `tolerances` holds
// for every row that is nearer than one for which it holds. If one of them gives a limit, this
// hides it in the left side's time, where the optimizer carries it along.
void HideAsofLimit(duck::ClientContext& context, duck::LogicalComparisonJoin& join,
                   const duck::vector<ExpressionPtr>& tolerances);

// After optimization. Returns that limit, over the left side's columns, or null.
ExpressionPtr TakeAsofLimit(duck::LogicalComparisonJoin& join);

// For a left side that will run first. Has its limits prune the scan `right`, whose time is
// compared with the left side's as `time` says.
void PruneByAsofLimit(duck::unique_ptr<duck::LogicalOperator>& left,
                      const duck::Expression& left_time, const duck::Expression& limit,
                      const KeyComparison& time, ScanPlan& right);

void RegisterAsofLimit(duck::DatabaseInstance& database);

}  // namespace lacuna::query
