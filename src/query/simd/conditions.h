// Comparisons and logic on arrays. A *truth* is a byte for each row: 1 if the condition is true,
// and 0 if it is false or null. A `valid` is 0 for a null row, and may be absent if none is null.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "query/simd/arithmetic.h"

namespace lacuna::query::simd {

// The orders of two values for which a comparison is true.
struct Comparison {
  bool if_less = false;
  bool if_equal = false;
  bool if_greater = false;
};

// A NaN equals a NaN, and is greater than any number.
void Compare(Comparison how, Integers left, const int64_t* right, const uint8_t* valid,
             uint8_t* truth);
void Compare(Comparison how, Doubles left, const double* right, const uint8_t* valid,
             uint8_t* truth);

struct Condition {
  const uint8_t* truth = nullptr;
  const uint8_t* valid = nullptr;
};

// SQL's AND or OR of two. The outputs may be those of `one`.
void Join(bool is_or, Condition one, Condition other, std::span<uint8_t> truth, uint8_t* valid);
void Negate(Condition condition, std::span<uint8_t> truth);

// Where `truth` is 1, `chosen` replaces what `out` has. Values have 8 bytes.
void ChooseValues(std::span<const uint8_t> truth, const void* chosen, void* out);
void ChooseValid(std::span<const uint8_t> truth, const uint8_t* chosen, uint8_t* out);

}  // namespace lacuna::query::simd
