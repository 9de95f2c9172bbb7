// From the type in which a file stores a column to the type that the column has in a version.
#pragma once

#include <cstddef>
#include <optional>
#include <string>

#include "duckdb/common/types/vector.hpp"
#include "format/file_entry.h"

namespace lacuna::query {

// The publisher has proved that no value changes (format/columns/widening.h). SQL's own casts
// won't do: they depend on the query's zone, and refuse a type that was guessed for nulls. `out`
// may come to share the memory of `stored`. Throws duckdb::Exception.
void ConvertStored(duckdb::ClientContext& context, duckdb::Vector& stored, duckdb::Vector& out,
                   size_t count);

// What a file's folder gives the column, as text to cast to the column's type.
std::optional<std::string> FolderText(const format::FileEntry& file, const format::Column& column);

}  // namespace lacuna::query
