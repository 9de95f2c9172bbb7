// Bounds of decoded values.
#pragma once

#include <cstddef>

#include "duckdb/common/types/vector.hpp"
#include "format/bounds.h"

namespace lacuna::query {

// The exact bounds of the first `count` values, in the units that format::Value sets.
format::Bounds BoundsOfVector(duckdb::Vector& values, size_t count);

}  // namespace lacuna::query
