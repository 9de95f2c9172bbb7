#include "query/simd/slices.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>

#include "query/simd/clones.h"

namespace lacuna::query::simd {
namespace {

// So that SlicedSum::kTermsMax of them fit in 63 bits.
constexpr int kFirstSliceBitsMax = 44;
// Later terms may be so many bits longer before they are misfits.
constexpr int kSpareBits = 4;
// Outside these words, the numbers that the cutter needs would not be normal doubles.
constexpr int kWordMin = 3;
constexpr int kWordMax = 31;
// Their slices stay in the processor's first cache.
constexpr size_t kTermsAtOnce = 256;

using Lanes = std::array<int64_t, 4>;

double PowerAt(int place) {
  return std::bit_cast<double>(static_cast<uint64_t>(place - kScaleStart + 1023) << 52);
}

class Cutter {
 public:
  // A term in the last bit of a word counts as reaching the next, so it must be a misfit.
  explicit Cutter(Cuts cuts)
      : limit_(PowerAt(std::min(cuts.first + kFirstSliceBitsMax, (64 * cuts.word()) + 63))),
        reach_(PowerAt((64 * cuts.word()) - 1)) {
    for (size_t slice = 0; slice < units_.size(); ++slice) {
      units_[slice] = PowerAt(cuts.PlaceOf(slice));
      rounders_[slice] = PowerAt(cuts.PlaceOf(slice) + 52);
    }
  }

  // All 0 for a misfit.
  Lanes operator()(double term) const {
    const double size = std::abs(term);
    double rest = size;
    const int64_t high = Take(0, rest);
    const int64_t middle = Take(1, rest);
    const double rounded = rest + rounders_[2];
    const int64_t low = Count(2, rounded);
    const int64_t fits = -int64_t{size < limit_} & -int64_t{rounded - rounders_[2] == rest};
    const int64_t sign = -int64_t{term < 0};
    const auto with_sign = [&](uint64_t slice) {
      return static_cast<int64_t>((slice ^ sign) - sign) & fits;
    };
    const int64_t counts = 1 + (size > 0 ? int64_t{1} << SlicedSum::kCountBits : 0) +
                           (size >= reach_ ? int64_t{1} << (2 * SlicedSum::kCountBits) : 0);
    return {with_sign(high), with_sign(middle), with_sign(low), counts & fits};
  }

 private:
  // A sum with the slice's rounder is rounded to the slice's unit, which its low bits then count.
  int64_t Count(size_t slice, double rounded) const {
    return static_cast<int64_t>(std::bit_cast<uint64_t>(rounded) -
                                std::bit_cast<uint64_t>(rounders_[slice]));
  }

  // Takes the whole units out of `rest`, which is not negative. Every step is exact.
  int64_t Take(size_t slice, double& rest) const {
    const double rounded = rest + rounders_[slice];
    const double left = rest - (rounded - rounders_[slice]);
    rest = left < 0 ? left + units_[slice] : left;
    return static_cast<int64_t>(static_cast<uint64_t>(Count(slice, rounded)) - (left < 0 ? 1 : 0));
  }

  double limit_;
  double reach_;
  std::array<double, 3> units_{};
  std::array<double, 3> rounders_{};
};

LACUNA_CLONED int LargestFiniteExponent(std::span<const double> terms) {
  // With 1 added, the exponent of what is not finite wraps round to 0.
  int32_t largest = 1;
  for (const double term : terms) {
    const auto exponent = static_cast<int32_t>(std::bit_cast<uint64_t>(term) >> 52);
    largest = std::max(largest, (exponent + 1) & 2047);
  }
  return largest - 1;
}

}  // namespace

Cuts Cuts::For(std::span<const double> terms) {
  // The place just above the largest term's first bit.
  const int end = std::clamp(LargestFiniteExponent(terms) + 64, 64 * kWordMin, 64 * kWordMax);
  return {(end / 64 * 64) + (end % 64 <= kFirstSliceBitsMax - kSpareBits ? 0 : 32)};
}

LACUNA_CLONED size_t AddSlices(std::span<const double> terms, Cuts cuts, SlicedSum& sum) {
  const Cutter cut(cuts);
  const int64_t before = sum.terms();
  auto [high, middle, low, counts] = sum.lanes;
  for (const double term : terms) {
    const Lanes lanes = cut(term);
    high += lanes[0];
    middle += lanes[1];
    low += lanes[2];
    counts += lanes[3];
  }
  sum.lanes = {high, middle, low, counts};
  return terms.size() - (sum.terms() - before);
}

LACUNA_CLONED size_t AddSlices(std::span<const double> terms, Cuts cuts, const uint32_t* groups,
                               SlicedSum* sums) {
  using Four [[gnu::vector_size(32), gnu::aligned(8), gnu::may_alias]] = int64_t;
  const Cutter cut(cuts);
  int64_t fitting = 0;
  alignas(64) int64_t sliced[kTermsAtOnce][4];
  for (size_t first = 0; first < terms.size(); first += kTermsAtOnce) {
    const size_t count = std::min(kTermsAtOnce, terms.size() - first);
    for (size_t i = 0; i < count; ++i) {
      const Lanes lanes = cut(terms[first + i]);
      for (size_t lane = 0; lane < lanes.size(); ++lane) sliced[i][lane] = lanes[lane];
      fitting += lanes[3] & 1;
    }
#pragma GCC unroll 4
    for (size_t i = 0; i < count; ++i)
      *reinterpret_cast<Four*>(&sums[groups[first + i]]) += *reinterpret_cast<Four*>(sliced[i]);
  }
  return terms.size() - fitting;
}

LACUNA_CLONED size_t ListMisfits(std::span<const double> terms, Cuts cuts, uint32_t* indexes) {
  const Cutter cut(cuts);
  for (size_t i = 0; i < terms.size(); ++i) indexes[i] = ~cut(terms[i])[3] & 1;
  size_t count = 0;
  for (size_t i = 0; i < terms.size(); ++i) {
    const uint32_t is_misfit = indexes[i];
    indexes[count] = static_cast<uint32_t>(i);
    count += is_misfit;
  }
  return count;
}

}  // namespace lacuna::query::simd
