// The states of the exact aggregates of one column of doubles.
#pragma once

#include <array>
#include <span>

#include "query/sums/exact_sum.h"
#include "query/types/vector_values.h"

namespace lacuna::query {

// The sums of a column's first `kCount` powers.
template <size_t kCount>
struct Powers : Powers<kCount - 1> {
  void Add(double value) {
    Powers<kCount - 1>::Add(value);
    std::array<double, kCount> factors{};
    factors.fill(value);
    sum.Add(factors);
  }
  void Merge(const Powers& other) {
    Powers<kCount - 1>::Merge(other);
    sum.Merge(other.sum);
  }

  ExactSum<kCount> sum;
};

struct OfDoubles {
  using Input = double;
  static void ReadAll(std::span<duck::Vector> arguments, size_t count, const auto& visit) {
    ForEachValue<double>(arguments, count, visit);
  }

  int64_t rows = 0;
};

template <>
struct Powers<0> : OfDoubles {
  void Add(double /*value*/) { ++rows; }
  void Merge(const Powers& other) { rows += other.rows; }
};

// Whether it is the exact sum or mean of doubles, whose state is a Powers<1>.
bool SumsFirstPowers(const duck::AggregateFunction& function);

}  // namespace lacuna::query
