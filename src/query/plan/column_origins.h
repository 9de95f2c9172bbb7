// Follows columns into the subqueries and CTEs that compute them, before optimization.
#pragma once

#include <functional>

#include "duckdb/planner/logical_operator.hpp"
#include "query/duck.h"

namespace lacuna::query {

using TestOfPair = std::function<bool(const duck::Expression&, const duck::Expression&)>;

// Whether `test` holds of two expressions over the output of `op`, which is a part of `root`, once
// enough of their columns are written out as they were computed. It must in each part of a union.
bool HoldsWhereComputed(duck::LogicalOperator& root, duck::LogicalOperator& op,
                        const duck::Expression& first, const duck::Expression& second,
                        const TestOfPair& test);

}  // namespace lacuna::query
