// The engine's common aggregates, in a form that the compiler can inline.
//
// A fold has an Input for one row, a State for a run of rows, which starts out empty, and a Result.
// - Read(arguments, row, visit) calls visit(input), unless it skips the row.
// - Add(state, input) puts a row at the end of a run.
// - Join(earlier, later) gives the state of two adjacent runs.
// - Finish(state, result) returns false for a null.
//
// No row is ever taken out of a state, so neither a NaN nor a rounding error outlasts its frame.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <limits>
#include <span>
#include <utility>

#include "duckdb/common/operator/comparison_operators.hpp"
#include "query/series/window_kernel.h"
#include "query/types/bound_values.h"
#include "query/types/vector_values.h"

namespace lacuna::query {

// A fold reads its first `columns` of them.
using FoldArguments = std::array<FlatValues, 3>;

template <typename T>
struct OfOneColumn {
  using Input = T;
  static void Read(const FoldArguments& arguments, size_t row, const auto& visit) {
    if (!arguments[0].IsNull(row)) visit(arguments[0].As<T>()[row]);
  }
  static void ReadAll(std::span<duck::Vector> arguments, size_t count, const auto& visit) {
    ForEachValue<T>(arguments, count, visit);
  }

  size_t columns = 1;
};

struct CountFold {
  using Input = bool;
  using State = int64_t;
  using Result = int64_t;

  void Read(const FoldArguments& arguments, size_t row, const auto& visit) const {
    if (columns == 0 || !arguments[0].IsNull(row)) visit(true);
  }
  static void Add(State& state, Input /*input*/) { ++state; }
  static State Join(State earlier, State later) { return earlier + later; }
  static bool Finish(State state, Result& result) {
    result = state;
    return true;
  }

  size_t columns = 0;
};

// The first or last value, of any type that is as wide as T.
template <typename T>
struct EndFold {
  struct State {
    T value{};
    bool valid = false;
    bool any = false;
  };
  using Input = State;
  using Result = T;

  void Read(const FoldArguments& arguments, size_t row, const auto& visit) const {
    T value{};
    const bool valid = !arguments[0].IsNull(row);
    if (valid) std::memcpy(&value, arguments[0].As<T>() + row, sizeof(T));
    if (valid || !skips_nulls) visit(State{value, valid, true});
  }
  void Add(State& state, const Input& input) const { state = Join(state, input); }
  State Join(const State& earlier, const State& later) const {
    return (last ? later.any : !earlier.any) ? later : earlier;
  }
  static bool Finish(const State& state, Result& result) {
    result = state.value;
    return state.valid;
  }

  bool last = false;
  bool skips_nulls = false;
  size_t columns = 1;
};

// Of doubles, or of integers of up to 64 bits.
template <typename T>
struct SumFold : OfOneColumn<T> {
  static constexpr bool kExact = std::is_integral_v<T>;
  struct State {
    std::conditional_t<kExact, format::Int128, double> sum = 0;
    int64_t count = 0;
  };
  using Result = std::conditional_t<kExact, duck::hugeint_t, double>;

  static void Add(State& state, T input) { state = {state.sum + input, state.count + 1}; }
  static State Join(const State& earlier, const State& later) {
    return {earlier.sum + later.sum, earlier.count + later.count};
  }
  static bool Finish(const State& state, Result& result) {
    if constexpr (kExact) {
      result.upper = static_cast<int64_t>(state.sum >> 64);
      result.lower = static_cast<uint64_t>(state.sum);
    } else {
      result = state.sum;
    }
    return state.count > 0;
  }
};

// Mostly of sums. It throws if it overflows.
struct WideSumFold : OfOneColumn<duck::hugeint_t> {
  struct State {
    duck::hugeint_t sum = 0;
    bool any = false;
  };
  using Result = duck::hugeint_t;

  static void Add(State& state, Input input) { state = Join(state, {input, true}); }
  static State Join(const State& earlier, const State& later) {
    return {duck::Hugeint::Add(earlier.sum, later.sum), earlier.any || later.any};
  }
  static bool Finish(const State& state, Result& result) {
    result = state.sum;
    return state.any;
  }
};

template <typename T>
struct MeanFold : SumFold<T> {
  using Result = double;

  bool Finish(const SumFold<T>::State& state, Result& result) const {
    using Wide = std::conditional_t<SumFold<T>::kExact, long double, double>;
    if (state.count == 0) return false;
    result =
        static_cast<double>(static_cast<Wide>(state.sum) / (static_cast<Wide>(state.count) * unit));
    return true;
  }

  double unit = 1;  // what a decimal stores for 1
};

// `Better` is one of the engine's comparisons, for which NaN is above every number.
template <typename T, typename Better>
struct ExtremeFold : OfOneColumn<T> {
  using Limits = std::numeric_limits<T>;
  static constexpr bool kLeast = std::is_same_v<Better, duck::LessThan>;
  static constexpr T kWorst =
      Limits::is_integer ? (kLeast ? Limits::max() : Limits::min())
                         : static_cast<T>(kLeast ? Limits::quiet_NaN() : -Limits::infinity());
  struct State {
    T best = kWorst;
    bool any = false;
  };
  using Result = T;

  static void Add(State& state, T input) {
    // Each of these gives its first argument if either is NaN.
    T best = kLeast ? std::min(input, state.best) : std::max(state.best, input);
    if (std::isnan(input)) [[unlikely]]
      best = kLeast ? state.best : input;
    state.best = best;
    state.any = true;
  }
  static State Join(State earlier, const State& later) {
    if (later.any) Add(earlier, later.best);
    return earlier;
  }
  static bool Finish(const State& state, Result& result) {
    result = state.best;
    return state.any;
  }
};

// The weight of some values, their mean, and the weighted sum of their squared distances from it.
struct Moments {
  double weight = 0;
  double mean = 0;
  double squares = 0;

  friend Moments operator+(const Moments& one, const Moments& other) {
    if (one.weight == 0) return other;
    if (other.weight == 0) return one;
    const double weight = one.weight + other.weight;
    const double gap = other.mean - one.mean;
    const double step = gap * (other.weight / weight);
    return {weight, one.mean + step, one.squares + other.squares + (gap * step * one.weight)};
  }
};

// The squares of a value that is not finite are NaN.
inline Moments MomentsOf(double value) { return {1, value, value * 0}; }

struct VarianceFold : OfOneColumn<double> {
  using State = Moments;
  using Result = double;

  static void Add(State& state, double input) { state = state + MomentsOf(input); }
  static State Join(const State& earlier, const State& later) { return earlier + later; }
  bool Finish(const State& state, Result& result) const {
    if (state.weight <= lost_degrees) return false;
    result = state.squares / (state.weight - lost_degrees);
    if (root) result = std::sqrt(result);
    if (state.weight > 1 && !std::isfinite(result))
      throw duck::OutOfRangeException("%s is out of range!", name);
    return true;
  }

  const char* name;  // as the engine's own error has it
  double lost_degrees;
  bool root;
};

struct PairFold {
  using Input = std::pair<double, double>;
  struct State {
    Moments x;
    Moments y;
    double products = 0;  // of the distances from the two means
  };
  using Result = double;

  static void Read(const FoldArguments& arguments, size_t row, const auto& visit) {
    if (arguments[0].IsNull(row) || arguments[1].IsNull(row)) return;
    visit(Input(arguments[1].As<double>()[row], arguments[0].As<double>()[row]));
  }
  static void Add(State& state, const Input& input) {
    const Moments x = MomentsOf(input.first);
    const Moments y = MomentsOf(input.second);
    state = Join(state, {x, y, x.squares + y.squares});
  }
  static State Join(const State& one, const State& other) {
    if (one.x.weight == 0) return other;
    if (other.x.weight == 0) return one;
    const double share = one.x.weight * (other.x.weight / (one.x.weight + other.x.weight));
    const double gaps = (other.x.mean - one.x.mean) * (other.y.mean - one.y.mean);
    return {one.x + other.x, one.y + other.y, one.products + other.products + (gaps * share)};
  }

  size_t columns = 2;
};

struct CovarianceFold : PairFold {
  bool Finish(const State& state, Result& result) const {
    if (state.x.weight <= lost_degrees) return false;
    result = state.products / (state.x.weight - lost_degrees);
    return true;
  }

  double lost_degrees;
};

struct CorrelationFold : PairFold {
  static bool Finish(const State& state, Result& result) {
    double x = 0;
    double y = 0;
    if (!VarianceFold{{}, "STDDEV_POP for X", 0, true}.Finish(state.x, x)) return false;
    VarianceFold{{}, "STDDEV_POP for Y", 0, true}.Finish(state.y, y);
    result = x * y != 0 ? state.products / state.x.weight / (x * y) : NAN;
    return true;
  }
};

}  // namespace lacuna::query
