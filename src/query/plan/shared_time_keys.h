// Gives ASOF joins and window joins one key for a time that they compare with nanoseconds.
//
// The cast of such a time depends on the comparison, so that a year like 9999 compares rightly (see
// types/cast_variants.h). But these joins also sort by the time, and use one value of it in several
// conditions. So they get the plain cast, which fails at a time that nanoseconds can't hold.
#pragma once

#include "query/duck.h"

namespace lacuna::query {

// For the inequalities of each ASOF join. Call it before the plan is optimized.
void ShareTimeKeysOfAsofJoins(duck::ClientContext& context, duck::LogicalOperator& plan);

// For each pair of conditions that bounds one time from both sides. Such a pair stays as it is if
// its table shows far times, and is then no window join.
void ShareTimeKeysOfBands(duck::ClientContext& context, duck::LogicalOperator& plan);

}  // namespace lacuna::query
