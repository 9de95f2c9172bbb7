// The operator that runs a window join.
#pragma once

#include "duckdb/planner/logical_operator.hpp"
#include "query/plan/window_join_pairs.h"

namespace lacuna::query {

// Its columns have the names and types of `columns`. The caller adds the two sides.
duck::unique_ptr<duck::LogicalOperator> MakeWindowJoinOperator(WindowJoinSpec spec,
                                                               duck::vector<ExpressionPtr> columns);

}  // namespace lacuna::query
