// A time outside the years of nanoseconds becomes infinite, which is right only in a comparison.
#pragma once

#include "duckdb/main/extension/extension_loader.hpp"
#include "query/duck.h"

namespace lacuna::query {

void RegisterFarTimeCheck(duck::ExtensionLoader& loader);

// Makes the plan fail where it returns, groups or computes with such an infinity. Call it after
// MendTimeCasts.
void ForbidFarTimesAsValues(duck::Binder& binder, duck::unique_ptr<duck::LogicalOperator>& plan);

}  // namespace lacuna::query
