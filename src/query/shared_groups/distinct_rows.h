// SELECT DISTINCT and DISTINCT ON as a GROUP BY.
#pragma once

#include "duckdb/planner/operator/logical_aggregate.hpp"
#include "duckdb/planner/operator/logical_distinct.hpp"
#include "query/duck.h"

namespace lacuna::query {

struct DistinctAsGroups {
  // Its keys are the distinct ones. Each other column is the value in the group's first row by the
  // ORDER BY, as an extreme of order/extremes.h. It has no input.
  duck::unique_ptr<duck::LogicalAggregate> aggregate;
  duck::vector<ExpressionPtr> columns;  // of the DISTINCT, over the aggregate's
};

// The columns of `op` have been resolved. Gives no aggregate if only the engine can choose the
// rows.
DistinctAsGroups AsGroups(duck::ClientContext& context, const duck::LogicalDistinct& op);

}  // namespace lacuna::query
