// A sum of doubles, or of products of them, that is the same in whatever order its terms come.
//
// The bits of all terms lie on one scale, which is cut into words of 64. Each word has a counter of
// its own, and nothing is carried between them until the end. Only the highest few words that any
// term has reached are kept, which is at least 128 bits below the largest term's first.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <boost/multiprecision/cpp_bin_float.hpp>
#include <cmath>
#include <cstdint>
#include <span>
#include <utility>

#include "query/simd/slices.h"

namespace lacuna::query {

// Holds any such sum without rounding.
using WideFloat = boost::multiprecision::number<
    boost::multiprecision::cpp_bin_float<448, boost::multiprecision::digit_base_2>>;

// Plain bytes, which need no more alignment than the engine gives its states.
template <size_t kFactors>
class ExactSum {
 public:
  void Add(const std::array<double, kFactors>& factors) {
    // The term is `words`, lowest first, times 2 to the power of `place` above the scale's start.
    std::array<uint64_t, kFactors + 1> words = {1};
    unsigned place = 0;
    int64_t sign = 0;
#pragma GCC unroll 5
    for (size_t done = 0; done < kFactors; ++done) {
      const auto bits = std::bit_cast<uint64_t>(factors[done]);
      const unsigned exponent = (bits >> (63 - kExponentBits)) & kNotFinite;
      if (exponent == kNotFinite) [[unlikely]] {
        not_finite_ += static_cast<float>(factors[done]);
        return;
      }
      const uint64_t digits = (bits << kExponentBits) | (uint64_t{exponent != 0} << 63);
      Unsigned carry = 0;
#pragma GCC unroll 5
      for (size_t i = 0; i <= done; ++i) {
        carry += Unsigned{words[i]} * digits;
        words[i] = static_cast<uint64_t>(carry);
        carry >>= 64;
      }
      place += std::max(exponent, 1U);
      sign ^= static_cast<int64_t>(bits) >> 63;
    }
#pragma GCC unroll 5
    for (size_t i = kFactors; i > 0; --i)
      words[i] = (words[i] << (place % 64)) | (words[i - 1] >> 1 >> (63 - (place % 64)));
    words[0] <<= place % 64;

    const auto highest = static_cast<int>((place / 64) + kFactors);
    const auto add = [&](size_t count) {
      Counter* const first = &counters_[top_ - highest];
#pragma GCC unroll 5
      for (size_t i = 0; i < count; ++i)
        first[i].value += (Signed{words[kFactors - i]} ^ sign) - sign;
    };
    Reach(highest);
    const int room = static_cast<int>(counters_.size()) - (top_ - highest);
    if (room >= std::ssize(words)) [[likely]] {
      add(words.size());
    } else if (room > 0) {
      add(room);
    }
  }

  // These two leave the very state that Add() of each term would.
  void AddAll(std::span<const double> terms)
    requires(kFactors == 1)
  {
    std::array<uint32_t, kTermsAtOnce> misfits;  // NOLINT(*-member-init): ListMisfits fills it
    while (terms.size() >= kTermsAtOnceMin) {
      const std::span some = terms.first(std::min(terms.size(), kTermsAtOnce));
      terms = terms.subspan(some.size());
      const auto cuts = simd::Cuts::For(some);
      simd::SlicedSum sliced;
      const size_t count = simd::AddSlices(some, cuts, sliced);
      AddSliced(sliced, cuts);
      if (count > 0) simd::ListMisfits(some, cuts, misfits.data());
      for (size_t i = 0; i < count; ++i) Add({some[misfits[i]]});
    }
    for (const double term : terms) Add({term});
  }
  void AddSliced(const simd::SlicedSum& sliced, simd::Cuts cuts)
    requires(kFactors == 1)
  {
    if (sliced.terms() == 0) return;
    Reach(sliced.has_nonzero_term() ? cuts.word() - (sliced.reaches_word() ? 0 : 1) : 1);
#pragma GCC unroll 3
    for (size_t slice = 0; slice < 3; ++slice) {
      const int place = cuts.PlaceOf(slice);
      // A slice above the first counter is 0.
      if (const auto counter = static_cast<size_t>(top_ - (place / 64)); counter < counters_.size())
        counters_[counter].value += Signed{sliced.lanes[slice]} * (int64_t{1} << (place % 64));
    }
  }

  // These two together leave the state that Add() of some products would. `parts` is the sum of
  // halves of those (simd/products.h), which lie in two words.
  void AddParts(const ExactSum<1>& parts)
    requires(kFactors == 2)
  {
    constexpr int kWordsAbove = (simd::kScaleStart + 2) / 64;
    if (parts.top_ <= 1) return;  // All are 0.
    Reach(parts.top_ + kWordsAbove);
    const auto lower = static_cast<size_t>(top_ - parts.top_ - kWordsAbove);
    for (size_t i = lower; i < std::min(lower + 2, counters_.size()); ++i)
      counters_[i].value += parts.counters_[i - lower].value;
  }
  void ReachTermAt(unsigned place) { Reach(static_cast<int>((place / 64) + kFactors)); }

  void Merge(const ExactSum& other) {
    Reach(other.top_);
    const auto lower = static_cast<size_t>(top_ - other.top_);
    for (size_t i = lower; i < counters_.size(); ++i)
      counters_[i].value += other.counters_[i - lower].value;
    not_finite_ += other.not_finite_;
  }

  WideFloat Total() const {
    if (not_finite_ != 0) return not_finite_;
    boost::multiprecision::int512_t total = 0;
    for (const Counter& counter : counters_) total = (total * (Signed{1} << 64)) + +counter.value;
    return ldexp(WideFloat(total), UnitOf(counters_.size() - 1));
  }

  // The same, but far quicker.
  double Rounded() const {
    if (not_finite_ != 0) return std::isnan(not_finite_) ? NAN : not_finite_;
    auto words = counters_;
    for (size_t i = words.size() - 1; i > 0; --i) words[i - 1].value += words[i].value >> 64;
    Signed head = words[0].value;
    size_t last = 0;
    for (size_t i = 1; i < words.size(); ++i) {
      const auto word = static_cast<uint64_t>(words[i].value);
      const bool has_room = head == static_cast<int64_t>(head);
      // The words that are left out can only break a tie.
      head = has_room ? (head << 64) | word : head | Signed{word != 0};
      last = has_room ? i : last;
    }
    return std::ldexp(static_cast<double>(head), UnitOf(last));
  }

 private:
  template <size_t>
  friend class ExactSum;

  using Signed = boost::int128_type;
  using Unsigned = boost::uint128_type;
  struct [[gnu::packed]] Counter {
    Signed value = 0;
  };

  static constexpr unsigned kExponentBits = 11;
  static constexpr unsigned kNotFinite = (1 << kExponentBits) - 1;
  static constexpr size_t kTermsAtOnce = 2048;
  static constexpr size_t kTermsAtOnceMin = 16;

  // The power of 2 that a counter counts.
  int UnitOf(size_t counter) const {
    return (64 * (top_ - static_cast<int>(counter))) -
           (simd::kScaleStart * static_cast<int>(kFactors));
  }

  void Reach(int word) {
    if (word <= top_) [[likely]]
      return;
    // Every group of every partial gets here once, and its counters are still 0.
    if (top_ == 0) {
      top_ = word;
      return;
    }
    const size_t rise = std::min<size_t>(word - std::exchange(top_, word), counters_.size());
    std::shift_right(counters_.begin(), counters_.end(), rise);
    std::fill_n(counters_.begin(), rise, Counter());
  }

  std::array<Counter, kFactors + 2> counters_;  // highest first
  int32_t top_ = 0;                             // the word of the first
  float not_finite_ = 0;                        // the sum of such factors
};

}  // namespace lacuna::query
