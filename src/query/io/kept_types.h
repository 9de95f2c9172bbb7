// The SQL types of a result that later queries read back. Arrow has none for a sum of integers,
// JSON or a UUID, so each column's metadata records its own.
#pragma once

#include <vector>

#include "duckdb/common/arrow/arrow.hpp"
#include "duckdb/common/types.hpp"
#include "query/duck.h"

namespace lacuna::query {

using KeptMetadata = std::vector<duck::unsafe_unique_array<char>>;

// Returns the metadata, which must last as long as `schema` is read.
[[nodiscard]] KeptMetadata RecordTypes(const duck::vector<duck::LogicalType>& types,
                                       ArrowSchema& schema);

// Only for a schema that RecordTypes has marked.
duck::vector<duck::LogicalType> RecordedTypes(const ArrowSchema& schema);

// `types` with integers for the columns that came from such in an answer, which has them as
// decimals.
duck::vector<duck::LogicalType> WithHugeIntegers(duck::vector<duck::LogicalType> types,
                                                 const ArrowSchema& schema);

}  // namespace lacuna::query
