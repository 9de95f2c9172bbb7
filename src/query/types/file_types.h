// The SQL types that the columns of files and tables have, and their names.
#pragma once

#include <string>

#include "duckdb/common/types.hpp"

namespace lacuna::query {

// TIMESTAMP_NS and TIMESTAMPTZ_NS. Each is DuckDB's TIMESTAMP_NS under an alias, which makes it
// the type that wins when it meets another, so that no comparison drops digits.
const duckdb::LogicalType& LocalNanosType();
const duckdb::LogicalType& ZonedNanosType();
// TIME_NS, under an alias for the same reason.
const duckdb::LogicalType& TimeNanosType();
// DURATION: a signed count of nanoseconds. It too is TIMESTAMP_NS under an alias, because the
// binder would take a constant of an aliased BIGINT for an integer.
const duckdb::LogicalType& DurationType();

// The text in format::Column::type.
std::string TypeText(const duckdb::LogicalType& type);
// The reverse. Throws duckdb::Exception for text that names no type.
duckdb::LogicalType ParseType(const std::string& text);

// Whether format::Bounds can have ends for this type: booleans, integers of up to 64 bits,
// decimals, FLOAT, DOUBLE, DATE, times, timestamps, VARCHAR and BLOB. Infinite dates and timestamps
// are scaled like any other value. Other types have only the null and value flags.
bool HasBounds(const duckdb::LogicalType& type);

}  // namespace lacuna::query
