// Sums, means and percentiles of INTERVALs, which keep months, days and time apart.
#pragma once

#include "duckdb/main/extension/extension_loader.hpp"
#include "query/duck.h"

namespace lacuna::query::postgres {

// What is left of a month spills into days, and what is left of a day into time.
duck::interval_t Multiplied(duck::interval_t span, double factor);
duck::interval_t Divided(duck::interval_t span, double divisor);

// PostgreSQL makes days of each 24 hours when it subtracts two times, and never afterwards. A
// DURATION keeps no days apart, so they are known only of such a difference itself. One of under
// 24 hours has none, unless spans were added up: 2 days less 30 hours still has 2.
bool IsDifferenceOfTimes(const duck::Expression& span);

duck::AggregateFunction SumOfSpans();
duck::AggregateFunction MeanOfSpans();

// __pg_percentile(sorted, fraction) is percentile_cont of a list of INTERVALs.
// __pg_in_days(span) makes days of each 24 hours, and __pg_without_months(span) refuses months.
// __pg_under_a_day(duration) refuses 24 hours or more.
void RegisterSpans(duck::ExtensionLoader& loader);

}  // namespace lacuna::query::postgres
