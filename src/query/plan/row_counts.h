// count(t.*), which leaves out the rows for which an outer join found no row of t.
#pragma once

#include "query/duck.h"

namespace lacuna::query {

// The parser makes count(__row_of('t')) of it.
inline constexpr char kRowOfFunction[] = "__row_of";

// Must come before any other that changes plans.
void RegisterRowCounts(duck::DatabaseInstance& database);

}  // namespace lacuna::query
