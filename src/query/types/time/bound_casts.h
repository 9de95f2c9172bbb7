// Mends the casts of times and of quoted numbers that DuckDB's binder has put into a plan.
#pragma once

#include "duckdb/main/extension/extension_loader.hpp"
#include "query/duck.h"

namespace lacuna::query {

// The functions by which MendTimeCasts checks text.
void RegisterUncutText(duck::ExtensionLoader& loader);

// Call it on each plan before it is optimized. Afterwards no comparison rounds a constant or text,
// and the casts in IN, ANY and lag know the query's zone and our types.
void MendTimeCasts(duck::ClientContext& context, duck::LogicalOperator& plan);
void MendTimeCasts(duck::ClientContext& context, duck::unique_ptr<duck::Expression>& expression);

}  // namespace lacuna::query
