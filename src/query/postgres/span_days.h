// The days of a computed span of nanoseconds.
//
// PostgreSQL makes a day of each 24 hours when it subtracts two times, and never afterwards. So
// twice 18 hours is 36 hours and no day, while 2 days less 30 hours still has 2 days. A DURATION is
// one count of nanoseconds, and its cast to INTERVAL makes a day of each 24 hours. That is right
// for a difference of times, and not for a sum, a mean or a multiple.
//
// One case can be known all the same: what is computed from spans without days has no days. So
// where a statement can see the days of a computed span, its operands are checked to have none, and
// its cast to INTERVAL keeps the hours. A comparison and the epoch see no days, and need no check.
#pragma once

#include "duckdb/main/extension/extension_loader.hpp"
#include "query/duck.h"

namespace lacuna::query::postgres {

// Before optimization, and before MendCasts.
void KeepDaysOfSpans(duck::ClientContext& context, duck::LogicalOperator& plan);

void RegisterChecksOfDays(duck::ExtensionLoader& loader);

}  // namespace lacuna::query::postgres
