// From the type in which a file stores a column to the type that the column has in a version.
#pragma once

#include <cstddef>

#include "duckdb/common/types/vector.hpp"

namespace lacuna::query {

// The publisher has proved that no value changes (publish/columns/widening.h). SQL's own casts
// won't do: they depend on the query's zone, and refuse a type that was guessed for nulls. `out`
// may come to share the memory of `stored`. Throws duckdb::Exception.
void ConvertStored(duckdb::ClientContext& context, duckdb::Vector& stored, duckdb::Vector& out,
                   size_t count);

}  // namespace lacuna::query
