// Reads an optimized plan to learn which rows each scan of a published table must supply.
#pragma once

#include <vector>

#include "duckdb/planner/binder.hpp"
#include "duckdb/planner/operator/logical_get.hpp"
#include "query/duck.h"

namespace lacuna::query {

// Fills in the ScanPlan of each such scan, and returns the scans. It may add operators to the plan.
std::vector<duck::LogicalGet*> AnalyzePlan(duck::Binder& binder,
                                           duck::unique_ptr<duck::LogicalOperator>& plan);

}  // namespace lacuna::query
