// The parts of RegisterNanoseconds, and what they share.
#pragma once

#include <string>

#include "duckdb/main/extension/extension_loader.hpp"
#include "query/duck.h"
#include "query/types/cast_variants.h"
#include "query/types/time/zone.h"

namespace lacuna::query {

// The implicit casts decide what a function sees if it has no version for nanoseconds.
void RegisterTimeCasts(duck::ExtensionLoader& loader);
void RegisterTimeArithmetic(duck::ExtensionLoader& loader);
void RegisterTimeFunctions(duck::ExtensionLoader& loader);
void RegisterTimeFormats(duck::ExtensionLoader& loader);
void RegisterTimeSeries(duck::ExtensionLoader& loader);
void RegisterTimeAggregates(duck::ExtensionLoader& loader);
void RegisterTimeQuantiles(duck::ExtensionLoader& loader);

// Makes a plain cast to nanoseconds take far times as `variant` says. Any other cast stays as it
// is.
void TakeFarTimes(duck::BoundCastInfo& cast, CastVariant variant);

// The query's zone, or UTC where DuckDB casts outside any query.
const Zone& ZoneOf(duck::optional_ptr<duck::ClientContext> context);

// JSON and VARIANT go by the type under an alias, and would drop a zone or misread a duration.
ExpressionPtr WithAliasesAsText(duck::ClientContext& context, ExpressionPtr value);

duck::AggregateFunctionSet& AggregatesNamed(duck::DatabaseInstance& database,
                                            const std::string& name);

}  // namespace lacuna::query
