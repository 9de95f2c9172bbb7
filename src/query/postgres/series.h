// Functions that give rows, such as generate_series.
#pragma once

#include "duckdb/parser/query_node/select_node.hpp"
#include "query/postgres/syntax.h"

namespace lacuna::query::postgres {

void RefuseRowsUnderDistinctOn(duck::SelectNode& select);

// A bound of generate_series that is a date becomes the timestamp that PostgreSQL makes of it.
void MakeInstants(duck::FunctionExpression& series);
// For a call of generate_series in FROM. A bound that is untyped text gets the other one's type.
void TypeBounds(duck::FunctionExpression& series);

// `value` is of that call of generate_series. It gets the type that the call's bounds have.
Parsed AsWideAsBounds(Parsed value, const duck::FunctionExpression& series);
// The same for each such call in a FROM clause.
void CastSeries(duck::unique_ptr<duck::TableRef>& from);

}  // namespace lacuna::query::postgres
