// What a join tells the scans on its left, whose rows stream through it, about those they need.
#pragma once

#include <memory>
#include <optional>

#include "duckdb/planner/operator/logical_comparison_join.hpp"
#include "query/plan/lineage.h"

namespace lacuna::query {

// The optimizer turns `x IN (five or more constants)` into a join. Empty unless this is one.
std::optional<duck::vector<duck::Value>> ItemsOfLongInList(const duck::LogicalComparisonJoin& join);
// Returns whether it is one.
bool DefineLongInList(const duck::LogicalComparisonJoin& join, Lineage& lineage);

// For a comparison join, a join on any condition, or a cross product. Returns whether the rows
// stream out of it. Without `may_watch`, nothing is learnt from the right side.
bool PassJoin(duck::ClientContext& context, duck::LogicalOperator& join, Lineage& lineage,
              bool may_watch);

// Makes the scan wait for the keys that the join's right side has.
std::shared_ptr<const JoinKeys> WatchKeys(duck::LogicalOperator& join, const JoinMatch& match,
                                          ScanPlan& plan);

}  // namespace lacuna::query
