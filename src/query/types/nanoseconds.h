// Casts, functions and aggregates for TIMESTAMP_NS, TIMESTAMPTZ_NS, TIME_NS and DURATION.
//
// Each is a vectorised function of its own. One that needs a calendar splits a value into
// microseconds and the last three digits, and lets DuckDB's code handle the microseconds. A
// function that has no version here sees the value rounded down, so every one whose result the last
// digits can change must have one.
#pragma once

#include "query/duck.h"

namespace lacuna::query {

// Also registers the rules of implicit_casts.h, and the function of row_lists.h. Each query must go
// through time/literals.h before it is bound.
void RegisterNanoseconds(duck::DatabaseInstance& database);

}  // namespace lacuna::query
