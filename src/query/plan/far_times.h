// A time outside the years of nanoseconds becomes infinite, which is right only in a comparison.
#pragma once

#include "query/duck.h"

namespace lacuna::query {

void RegisterFarTimeCheck(duck::DatabaseInstance& database);

// Makes the plan fail where it returns, groups or computes with such an infinity. Call it after
// MendTimeCasts.
void ForbidFarTimesAsValues(duck::Binder& binder, duck::unique_ptr<duck::LogicalOperator>& plan);
// For a publisher's condition or sort key, whose columns may hold any time.
void ForbidFarTimesAsValues(duck::Binder& binder, duck::Expression& clause);

}  // namespace lacuna::query
