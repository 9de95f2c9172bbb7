// Numbers, dates and times as 64-bit integers that sort, and are equal, as the values are in SQL.
#pragma once

#include <cstddef>
#include <cstdint>

#include "query/duck.h"

namespace lacuna::query {

bool HasOrdinals(const duck::LogicalType& type);
// Text and blobs that sort by their bytes.
bool SortsAsBytes(const duck::LogicalType& type);

// With `descending` the order is turned round. A null gets any value.
void ToOrdinals(const duck::UnifiedVectorFormat& values, const duck::LogicalType& type,
                size_t count, bool descending, int64_t* out);

}  // namespace lacuna::query
