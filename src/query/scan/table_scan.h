// The table function through which SQL reads a published table, and the lookup of table names.
#pragma once

#include <memory>
#include <string>

#include "duckdb/execution/operator/scan/physical_table_scan.hpp"
#include "duckdb/planner/operator/logical_get.hpp"
#include "query/scan/scan_plan.h"

namespace lacuna::query {

inline constexpr const char* kScanFunction = "lacuna_scan";

// Also makes it the only way in which a name in FROM can be found, after the user's own tables.
void RegisterTableScan(duck::DatabaseInstance& database);

bool IsSchemaOfTables(const std::string& schema);
// For a lookup, in which a name may stand for a subquery, but not for rows themselves.
duck::unique_ptr<duck::TableRef> SelectAll(const std::string& name,
                                           duck::unique_ptr<duck::TableRef> rows);

// Null unless the operator scans a published table.
ScanPlan* PlanOf(duck::LogicalOperator& scan);
const ScanPlan* PlanOf(const duck::PhysicalTableScan& scan);
// For an operator that has a plan.
const Table& TableOf(const duck::LogicalGet& scan);
ScanShape ShapeOf(const duck::LogicalGet& scan);
ScanShape ShapeOf(const duck::PhysicalTableScan& scan);

}  // namespace lacuna::query
