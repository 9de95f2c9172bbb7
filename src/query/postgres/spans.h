// Sums, means and percentiles of INTERVALs, which keep months, days and time apart.
#pragma once

#include "duckdb/main/extension/extension_loader.hpp"
#include "query/duck.h"

namespace lacuna::query::postgres {

// What is left of a month spills into days, and what is left of a day into time.
duck::interval_t Multiplied(duck::interval_t span, double factor);
duck::interval_t Divided(duck::interval_t span, double divisor);

duck::AggregateFunction SumOfSpans();
duck::AggregateFunction MeanOfSpans();

// __pg_percentile(sorted, fraction) is percentile_cont of a list of INTERVALs.
void RegisterSpans(duck::ExtensionLoader& loader);

}  // namespace lacuna::query::postgres
