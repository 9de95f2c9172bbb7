#include "query/simd/products.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "query/simd/clones.h"

namespace lacuna::query::simd {
namespace {

// Halves of 26 bits, whose products are exact.
struct Halves {
  explicit Halves(double value) {
    const double spread = value * (0x1p27 + 1);
    high = spread - (spread - value);
    low = value - high;
  }

  double high;
  double low;
};

uint32_t PlaceOf(double factor) {
  return std::max(static_cast<uint32_t>(std::bit_cast<uint64_t>(factor) << 1 >> 53), 1U);
}

}  // namespace

LACUNA_CLONED bool AreModerate(std::span<const double> factors) {
  int64_t others = 0;
  for (const double factor : factors) {
    const double size = std::abs(factor);
    others |= int64_t{!(size < 0x1p400)} | (int64_t{size < 0x1p-400} & int64_t{size > 0});
  }
  return others == 0;
}

// Dekker's product, which needs no fused multiplication.
LACUNA_CLONED void SplitProducts(std::span<const double> one, const double* other,
                                 double* __restrict highs, double* __restrict lows,
                                 uint32_t* __restrict places) {
  for (size_t i = 0; i < one.size(); ++i) {
    const double quarter = one[i] / 4;
    const double rounded = quarter * other[i];
    const Halves a(quarter);
    const Halves b(other[i]);
    const double error =
        ((((a.high * b.high) - rounded) + (a.high * b.low)) + (a.low * b.high)) + (a.low * b.low);
    // If it was rounded away from zero, the double before it is the one that is wanted.
    const double towards = rounded < 0 ? -error : error;
    const auto high =
        std::bit_cast<double>(std::bit_cast<int64_t>(rounded) - (towards < 0 ? 1 : 0));
    highs[i] = high;
    lows[i] = error + (rounded - high);
    places[i] = PlaceOf(one[i]) + PlaceOf(other[i]);
  }
}

LACUNA_CLONED uint32_t Largest(std::span<const uint32_t> values) {
  uint32_t largest = 0;
  for (const uint32_t value : values) largest = std::max(largest, value);
  return largest;
}

}  // namespace lacuna::query::simd
