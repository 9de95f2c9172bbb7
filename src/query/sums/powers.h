// The states of the exact aggregates of doubles.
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

struct Pairs : Powers<0> {
  using Input = std::array<double, 2>;
  static void ReadAll(std::span<duck::Vector> arguments, size_t count, const auto& visit) {
    ForEachValue<double, double>(arguments, count, [&](size_t row, double first, double second) {
      visit(row, Input{first, second});
    });
  }
  void Add(const Input& pair) {
    ++rows;
    y.Add(pair[0]);
    x.Add(pair[1]);
    products.Add(pair);
  }
  void Merge(const Pairs& other) {
    rows += other.rows;
    y.Merge(other.y);
    x.Merge(other.x);
    products.Merge(other.products);
  }

  Powers<2> y;
  Powers<2> x;
  ExactSum<2> products;
};

enum class ExactState : uint8_t { kOther, kFirstPowers, kSecondPowers, kPairs };
// kOther too for a function that is not an exact form (exact_aggregates.h).
ExactState StateOfExactForm(const duck::AggregateFunction& function);

}  // namespace lacuna::query
