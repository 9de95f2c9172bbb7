// Some aggregates count equal values by their bytes, whatever their collation.
#pragma once

#include "duckdb/planner/logical_operator.hpp"
#include "query/duck.h"

namespace lacuna::query {

// Before optimization. It throws if one of them is given text with a collation.
void RefuseCollatedCounts(duck::ClientContext& context, duck::LogicalOperator& plan);

}  // namespace lacuna::query
