// Some types hold less than the integers that store them: decimals, integers of 8 and 16 bits, and
// times of day. Writers that only label a column don't check its values, and the engine would wrap
// them round.
#pragma once

#include <cstddef>
#include <optional>
#include <string_view>
#include <vector>

#include "format/bounds.h"
#include "mend/cells.h"

namespace lacuna::mend {

inline constexpr int kDigitsMax = 38;  // of the engine's decimals

struct IntegerRange {
  format::Int128 min = 0;
  format::Int128 max = 0;

  bool Holds(const IntegerRange& other) const { return min <= other.min && other.max <= max; }
};

IntegerRange RangeOfDigits(int digits);

// The stored integers that the leaf's type allows. Empty if it allows all, or is a decimal of more
// than kDigitsMax digits.
std::optional<IntegerRange> AllowedRange(const parquet::ColumnDescriptor& leaf);

// `bytes` is one value of a leaf that has an AllowedRange. One of over 128 bits, or of no bytes,
// gives a number that no such range holds.
format::Int128 StoredInteger(const parquet::ColumnDescriptor& leaf, std::string_view bytes);

struct RangeSearch {
  size_t threads_max = 1;
  // Whether a chunk is left unread if its writer's statistics are within the allowed range.
  bool trusts_statistics = false;
};

// For each leaf that has an AllowedRange, a range that has 0 and the values that were read. Throws
// Failure.
std::vector<IntegerRange> FindStoredRanges(const Input& input, const RangeSearch& search);

}  // namespace lacuna::mend
