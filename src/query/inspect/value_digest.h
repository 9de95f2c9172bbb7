// A hash of what the engine reads from one column of one row group: every bit, null and length, in
// order. It does not depend on how the values were encoded.
#pragma once

#include <cstddef>
#include <string>

#include "duckdb/common/types/vector.hpp"

namespace lacuna::query {

// `digest` is empty before a row group's first batch, and has 128 bits after it.
void AddToDigest(duckdb::Vector& values, size_t count, std::string& digest);

}  // namespace lacuna::query
