// Quicker bodies for the commonest expressions on the columns of a scan.
//
// The engine's loops look each row up in its dictionary, branch on each null, and call a function
// for each value of a cast. These make their arguments dense first (dense_values.h), and compute
// all rows without a branch. None has a rule of its own for an error: where a value is out of the
// ordinary, such as an overflow or a zero divisor, the engine's body computes that whole vector.
#pragma once

#include "duckdb/planner/logical_operator.hpp"
#include "query/duck.h"

namespace lacuna::query {

// After optimization. Swaps the bodies of arithmetic, numeric casts and buckets of time. The
// expressions keep their names and shapes, so what reads the plan afterwards sees no difference.
void UseQuickBodies(duck::ClientContext& context, duck::LogicalOperator& plan);

// Replaces comparisons with calls, which nothing can prune by or take a fingerprint of. So it comes
// last. With `selects`, the expression is used to choose rows.
void UseQuickComparisons(ExpressionPtr& expression, bool selects);
// In all of a plan's filters, projections and aggregates.
void UseQuickComparisons(duck::LogicalOperator& plan);

}  // namespace lacuna::query
