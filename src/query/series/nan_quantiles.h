// For a frame of rows whose width it knows, the engine keeps a quantile's values in a skip list,
// which throws at a NaN. Its other way sorts NaN above every number, as all else does.
#pragma once

#include "duckdb/planner/logical_operator.hpp"
#include "query/duck.h"

namespace lacuna::query {

// After optimization. Hides that width from each quantile of floats.
void LetQuantilesTakeNan(duck::LogicalOperator& plan);

}  // namespace lacuna::query
