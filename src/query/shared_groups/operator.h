// GROUP BY and DISTINCT for many rows, with one table of groups for all threads.
//
// Each thread groups a row group's worth of rows by their dictionary codes (local_groups.h), and
// then merges those groups into the shared table (shared_table.h). So a text key is hashed once for
// each dictionary that has it, and each group's states exist once. It also computes
// count(DISTINCT) and quantiles in ways of its own. journal/shared-groups.md has the reasons.
//
// It can't spill. Once it holds half of the query's memory, the query is planned again with the
// engine's operator.
#pragma once

#include "duckdb/planner/logical_operator.hpp"
#include "query/duck.h"

namespace lacuna::query {

// For an optimized plan whose aggregates are final. Takes over those that it knows.
void PlanSharedGroups(duck::ClientContext& context, duck::unique_ptr<duck::LogicalOperator>& plan);

// Whether `input` has enough rows for it, and no earlier plan of the query has run out of memory.
bool MayShareGroups(duck::ClientContext& context, duck::LogicalOperator& input);

}  // namespace lacuna::query
