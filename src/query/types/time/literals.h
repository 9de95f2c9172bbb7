// Times that are written in the SQL keep all their digits.
#pragma once

#include "duckdb/main/extension/extension_loader.hpp"
#include "query/duck.h"

namespace lacuna::query {

// With our TIMESTAMP_NS and TIME_NS in the place of DuckDB's.
duck::LogicalType WithOwnNanos(const duck::LogicalType& type);

// A typed literal with digits past the microsecond gets the type that holds them, and a cast to
// TIMESTAMP_NS or TIME_NS gets ours. Call it on each query before it is bound.
void KeepDigitsOfLiterals(duck::QueryNode& query);
void KeepDigitsOfLiterals(duck::unique_ptr<duck::ParsedExpression>& expression);

// Does the same for the SQL that the table function `query` is given, and checks its names.
void KeepDigitsInQueryFunction(duck::ExtensionLoader& loader);

}  // namespace lacuna::query
