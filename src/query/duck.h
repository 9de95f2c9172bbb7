// DuckDB reports errors by exception and calls us from its own threads. So code in this folder
// throws too, and Engine::Run turns what it catches back into an Error.
#pragma once

#include "duckdb.hpp"
#include "duckdb/planner/expression.hpp"

namespace lacuna::query {

namespace duck = ::duckdb;

using ExpressionPtr = duck::unique_ptr<duck::Expression>;

}  // namespace lacuna::query
