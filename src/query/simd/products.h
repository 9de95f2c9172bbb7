// The exact product of two doubles, as two doubles that slices.h can sum.
#pragma once

#include <cstdint>
#include <span>

namespace lacuna::query::simd {

// Whether each is 0, or so far from a double's limits that no step of a product leaves them.
bool AreModerate(std::span<const double> factors);

// The factors are moderate. A quarter of product i is highs[i] + lows[i], which have one sign and
// no bit in the same place. A quarter is what puts their words where an ExactSum<2> has its own.
// places[i] is the sum of the factors' exponents, as ExactSum counts it.
void SplitProducts(std::span<const double> one, const double* other, double* highs, double* lows,
                   uint32_t* places);

uint32_t Largest(std::span<const uint32_t> values);

}  // namespace lacuna::query::simd
