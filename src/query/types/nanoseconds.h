// Casts and functions for TIMESTAMP_NS, TIMESTAMPTZ_NS and TIME_NS.
//
// A value is split into microseconds and the last three digits. DuckDB's own code handles the
// microseconds, time zone and all, and the digits are put back wherever the result can hold them.
#pragma once

#include "query/duck.h"

namespace lacuna::query {

// f(micros, nanos): the first argument, with the last three digits of the second.
inline constexpr const char* kWithNanosFunction = "lacuna_with_nanos";

void RegisterNanoseconds(duck::DatabaseInstance& database);

// Finishes binding the calls on nanoseconds whose arguments had subqueries, and their casts to
// JSON. Call it on each plan before it is optimized.
void ExpandNanosecondCalls(duck::ClientContext& context, duck::LogicalOperator& plan);

}  // namespace lacuna::query
