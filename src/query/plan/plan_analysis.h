// Reads an optimized plan to learn which rows each scan of a published table must supply.
#pragma once

#include <vector>

#include "duckdb/planner/operator/logical_get.hpp"
#include "query/duck.h"

namespace lacuna::query {

// Before optimization. A CTE that only filters and projects a published table is made to run once
// for each use, since each may then need far fewer of its rows.
void InlinePlainCtes(duck::LogicalOperator& plan);

// Fills in the ScanPlan of each such scan, and returns the scans. It may add operators to the plan.
std::vector<duck::LogicalGet*> AnalyzePlan(duck::ClientContext& context,
                                           duck::LogicalOperator& plan);

}  // namespace lacuna::query
