#include "query/simd/conditions.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "query/simd/clones.h"

namespace lacuna::query::simd {
namespace {

bool IsAbove(int64_t one, int64_t other) { return one > other; }
bool IsAbove(double one, double other) {
  return (static_cast<int>(!(one <= other)) & static_cast<int>(!std::isnan(other))) != 0;
}

template <typename T>
void CompareAny(Comparison how, std::span<const T> left, const T* right, const uint8_t* valid,
                uint8_t* __restrict truth) {
  // Each comparison is one of these two or its opposite, perhaps with its sides exchanged.
  const uint8_t flip = how.if_equal ? 1 : 0;
  const size_t count = left.size();
  const T* one = how.if_greater != how.if_equal ? left.data() : right;
  const T* other = one == right ? left.data() : right;
  if (how.if_less == how.if_greater) {
    for (size_t i = 0; i < count; ++i)
      truth[i] = (uint8_t{IsAbove(one[i], other[i])} | uint8_t{IsAbove(other[i], one[i])}) ^ flip;
  } else {
    for (size_t i = 0; i < count; ++i) truth[i] = uint8_t{IsAbove(one[i], other[i])} ^ flip;
  }
  if (valid == nullptr) return;
  for (size_t i = 0; i < count; ++i) truth[i] &= valid[i];
}

// Calls `run` with a function that gives a row's byte.
void WithValid(const uint8_t* valid, const auto& run) {
  if (valid == nullptr) return run([](size_t) { return uint8_t{1}; });
  run([valid](size_t row) { return valid[row]; });
}

}  // namespace

LACUNA_CLONED void Compare(Comparison how, Integers left, const int64_t* right,
                           const uint8_t* valid, uint8_t* truth) {
  CompareAny(how, left, right, valid, truth);
}

LACUNA_CLONED void Compare(Comparison how, Doubles left, const double* right, const uint8_t* valid,
                           uint8_t* truth) {
  CompareAny(how, left, right, valid, truth);
}

LACUNA_CLONED void Join(bool is_or, Condition one, Condition other, std::span<uint8_t> truth,
                        uint8_t* valid) {
  // A side that is true decides an OR, and one that is false an AND.
  const uint8_t flip = is_or ? 0 : 1;
  uint8_t* const out = truth.data();
  const size_t count = truth.size();
  WithValid(one.valid, [=](auto one_valid) {
    WithValid(other.valid, [=](auto other_valid) {
      LACUNA_IN_PLACE
      for (size_t i = 0; i < count; ++i) {
        const uint8_t decided =
            (one_valid(i) & (one.truth[i] ^ flip)) | (other_valid(i) & (other.truth[i] ^ flip));
        const uint8_t known = decided | (one_valid(i) & other_valid(i));
        out[i] = known & (decided ^ flip);
        valid[i] = known;
      }
    });
  });
}

LACUNA_CLONED void Negate(Condition condition, std::span<uint8_t> truth) {
  WithValid(condition.valid, [=](auto valid) {
    for (size_t i = 0; i < truth.size(); ++i) truth[i] = valid(i) & (condition.truth[i] ^ 1);
  });
}

LACUNA_CLONED void ChooseValues(std::span<const uint8_t> truth, const void* chosen, void* out) {
  using Bits [[gnu::may_alias]] = uint64_t;
  const auto* from = static_cast<const Bits*>(chosen);
  auto* __restrict to = static_cast<Bits*>(out);
  for (size_t i = 0; i < truth.size(); ++i) to[i] ^= (to[i] ^ from[i]) & -uint64_t{truth[i]};
}

LACUNA_CLONED void ChooseValid(std::span<const uint8_t> truth, const uint8_t* chosen,
                               uint8_t* __restrict out) {
  WithValid(chosen, [=](auto valid) {
    for (size_t i = 0; i < truth.size(); ++i) out[i] ^= (out[i] ^ valid(i)) & truth[i];
  });
}

}  // namespace lacuna::query::simd
