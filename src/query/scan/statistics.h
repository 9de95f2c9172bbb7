// What DuckDB's optimizer is told about a column's values.
#pragma once

#include "duckdb/storage/statistics/base_statistics.hpp"
#include "query/duck.h"
#include "query/query_state.h"

namespace lacuna::query {

// The range of a column of integers, decimals or dates, from the version's root. Null for others.
// With it the optimizer narrows one side of a join to the other's range, and sums and groups in
// smaller types. It is never told that there are no nulls, so `count(x)` still reads x.
duck::unique_ptr<duck::BaseStatistics> StatisticsOf(const Table& table, size_t column);

}  // namespace lacuna::query
