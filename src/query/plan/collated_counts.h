// Some aggregates count or sort values by their bytes, whatever their collation.
#pragma once

#include "duckdb/planner/logical_operator.hpp"
#include "query/duck.h"

namespace lacuna::query {

// Before optimization. Has those that give a number follow it, and throws for the others.
void CollateCounts(duck::ClientContext& context, duck::LogicalOperator& plan);

}  // namespace lacuna::query
