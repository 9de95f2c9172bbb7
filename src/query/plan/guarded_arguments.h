// The engine computes an aggregate's arguments for all rows, and applies its FILTER afterwards.
#pragma once

#include "query/duck.h"

namespace lacuna::query {

// Before optimization. Has them computed only for the rows that pass, so that no other row can
// make one fail.
void GuardFilteredArguments(duck::LogicalOperator& plan);

}  // namespace lacuna::query
