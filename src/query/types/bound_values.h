// Converts between DuckDB's values and the form in which format::Bounds holds them.
#pragma once

#include <optional>

#include "format/bounds.h"
#include "query/duck.h"

namespace lacuna::query {

inline constexpr int64_t kNanosPerMicro = 1000;

// How many units of a bound there are in one unit of the type.
int64_t ScaleOf(const duck::LogicalType& type);

// Whether values of the type have a format::Value that sorts as they do.
bool IsOrdered(const duck::LogicalType& type);

// Row `index` of `data`, which is not null and of a type that IsOrdered. Empty for NaN.
std::optional<format::Value> BoundAt(const duck::LogicalType& type,
                                     const duck::UnifiedVectorFormat& data, size_t index);

// The tightest bounds that are known to hold the value. An interval's are its length, in
// nanoseconds.
format::Bounds BoundsOfValue(const duck::Value& value);

enum class End : uint8_t { kMin, kMax };

// A number, date, time or interval of `type` that is at or outside this end of some bounds, if
// there is one.
std::optional<duck::Value> ValueAtEnd(const duck::LogicalType& type, const format::Value& bound,
                                      End end);

}  // namespace lacuna::query
