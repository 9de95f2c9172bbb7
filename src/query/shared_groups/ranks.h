// Finds the values at a few ranks, without sorting or moving the rest.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "query/duck.h"

namespace lacuna::query {

// Sets values[i] to the one that would stand at ranks[i] if all the runs were sorted together.
// `ranks` don't descend, and each is below the number of values.
//
// It counts the values in up to 4,096 buckets of equal width, and goes on with only the buckets
// that hold a rank. That is three passes with no branch on a value, for all the ranks together.
void FindRanks(duck::Allocator& allocator, std::span<const std::span<const int64_t>> runs,
               std::span<const size_t> ranks, std::span<int64_t> values);

}  // namespace lacuna::query
