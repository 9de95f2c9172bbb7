// PostgreSQL never moves an end of a RANGE frame backwards. A time less a month or a day can go
// backwards as the time goes on: at the end of a month, and where the clocks change.
#pragma once

#include "duckdb/planner/binder.hpp"
#include "query/duck.h"

namespace lacuna::query::postgres {

// Before optimization. Makes each such end the furthest that it has been in its partition.
void KeepFramesMoving(duck::Binder& binder, duck::LogicalOperator& plan);

}  // namespace lacuna::query::postgres
