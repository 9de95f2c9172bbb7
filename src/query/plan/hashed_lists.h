// The engine makes a join of a long IN list, and rows that pass a join lose their order, and
// can't be read as parts.
#pragma once

#include "duckdb/planner/logical_operator.hpp"
#include "query/duck.h"

namespace lacuna::query {

// Has a projection look values up instead, in all such joins but those of nested values.
void HashLongInLists(duck::ClientContext& context, duck::unique_ptr<duck::LogicalOperator>& plan);

bool CanHashList(const duck::LogicalOperator& join);
// Whether HashLongInLists has put `op` there, above a join.
bool IsHashedList(const duck::LogicalOperator& op);

}  // namespace lacuna::query
