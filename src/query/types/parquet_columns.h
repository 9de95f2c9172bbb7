// How a Parquet file's columns become SQL types. Publishing and querying both go through here, so
// that the bounds taken at publish describe exactly the values that a query decodes.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "duckdb/common/types.hpp"
#include "parquet_types.h"

namespace duckdb {
class ParquetReader;
}

namespace lacuna::query {

// In the order in which a file stores them.
std::vector<duckdb::LogicalType> LeavesOf(const duckdb::LogicalType& type);

// DuckDB reads a decimal of over 38 digits as a DOUBLE, and gets it wrong by powers of 256 unless
// its size is a multiple of 8 bytes. Throws duckdb::Exception if the schema has such a leaf.
void RefuseMisreadColumns(const duckdb::vector<duckdb_parquet::SchemaElement>& schema);

// DuckDB reads nanoseconds that have a time zone as microseconds. This changes a schema so that it
// reads them as TIMESTAMP_NS, at any depth, and marks them for FileColumnType. Call it before
// making the reader.
void KeepNanoseconds(duckdb::vector<duckdb_parquet::SchemaElement>& schema);

// The same for times of day without a zone, which become TIME_NS. Call it on a new reader.
void KeepTimeNanoseconds(duckdb::ParquetReader& reader);

// INT96 timestamps and times of day with a zone have room for nanoseconds, which DuckDB cuts off.
// Most such columns never use that room, and INT96 can hold years that TIMESTAMP_NS can't. So each
// of these *optional* leaves is read as nanoseconds only if the file's seal gives it that type.
//
// Makes the optional leaves of a top-level column read as they do in `sealed_type`, and so too the
// integers that are durations there.
void KeepOptionalNanoseconds(duckdb::ParquetReader& reader, size_t column,
                             const duckdb::LogicalType& sealed_type);
// Whether any optional leaf now reads as nanoseconds.
bool HasOptionalNanoseconds(const duckdb::ParquetReader& reader);
// The column's type if the optional leaves that `wanted` accepts were nanoseconds. It is given the
// place of each among the column's leaves, counted from 0.
duckdb::LogicalType WithOptionalNanoseconds(const duckdb::ParquetReader& reader, size_t column,
                                            const std::function<bool(size_t leaf)>& wanted);

// The column's type if its integers at these places among its leaves were durations.
duckdb::LogicalType WithDurations(const duckdb::ParquetReader& reader, size_t column,
                                  std::span<const size_t> leaves);

// The type of a top-level column, for a reader that went through the above. It is
// the reader's own type, except that nanoseconds have those of file_types.h. Both hold values
// alike.
duckdb::LogicalType FileColumnType(const duckdb::ParquetReader& reader, size_t column);

}  // namespace lacuna::query
