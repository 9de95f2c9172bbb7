// An estimate is a float where PostgreSQL has a NUMERIC with other digits. A query may compute with
// one, but must say which type it wants before the client gets it.
#pragma once

#include "duckdb/main/extension/extension_loader.hpp"
#include "query/duck.h"

namespace lacuna::query::postgres {

// Marks around a DOUBLE: the query has asked for a float, or it is a literal too long for a
// NUMERIC.
inline constexpr const char* kAskedFloat = "__pg_asked_float";
inline constexpr const char* kLongLiteral = "__pg_long_literal";

// Before optimization. Throws if a column of the result is an estimate, and removes the marks.
void RefuseEstimatedResults(duck::ClientContext& context, duck::LogicalOperator& plan);

void RegisterMarksOfFloats(duck::ExtensionLoader& loader);

}  // namespace lacuna::query::postgres
