// More folds (folds.h) of doubles, for moving frames. The regressions and higher moments give the
// nulls, NaNs and errors of the exact forms in sums/exact_aggregates.cc, but round as they go.
//
// A state counts its mean from a *level*, which is its first value. A mean near 1e12 would
// otherwise have too few digits for the distances from it.
#pragma once

#include <cmath>
#include <cstdint>

#include "query/series/folds.h"

namespace lacuna::query {

// As in the engine, a spread of several values must be finite.
inline double FiniteSpread(double spread, double rows, const char* name) {
  if (rows > 1 && !std::isfinite(spread))
    throw duck::OutOfRangeException("%s is out of range!", name);
  return spread;
}

// The sum or mean of doubles on the PostgreSQL port, where a total of finite values must be finite.
struct CheckedSumFold : OfOneColumn<double> {
  struct State {
    SumFold<double>::State total;
    bool has_infinite_part = false;
  };
  using Result = double;

  static void Add(State& state, double input) {
    state = Join(state, {{input, 1}, !std::isfinite(input)});
  }
  static State Join(const State& one, const State& other) {
    return {SumFold<double>::Join(one.total, other.total),
            one.has_infinite_part || other.has_infinite_part};
  }
  bool Finish(const State& state, Result& result) const {
    if (!SumFold<double>::Finish(state.total, result)) return false;
    if (!std::isfinite(result) && !state.has_infinite_part)
      throw duck::OutOfRangeException("value out of range: overflow");
    if (is_mean) result /= static_cast<double>(state.total.count);
    return true;
  }

  bool is_mean;
};

struct RegressionFold : PairFold {
  enum class Kind : uint8_t { kSlope, kIntercept, kFit, kSquaresOfX, kSquaresOfY, kProducts };
  struct State : PairFold::State {
    Input levels;
  };

  static void Add(State& state, const Input& input) {
    const Moments x = MomentsOf(input.first * 0);
    const Moments y = MomentsOf(input.second * 0);
    state = Join(state, {{x, y, x.squares + y.squares}, input});
  }
  static State Join(const State& one, State other) {
    if (one.x.weight == 0) return other;
    other.x.mean += other.levels.first - one.levels.first;
    other.y.mean += other.levels.second - one.levels.second;
    return {PairFold::Join(one, other), one.levels};
  }

  bool Finish(const State& state, Result& result) const {
    const auto squares = [](const Moments& of) {
      return FiniteSpread(of.squares, of.weight, "VARPOP");
    };
    if (state.x.weight == 0) return false;
    if (kind == Kind::kProducts || kind == Kind::kSquaresOfY) {
      result = kind == Kind::kProducts ? state.products : squares(state.y);
      return true;
    }
    const double x = squares(state.x);
    const double slope = x != 0 ? state.products / x : NAN;
    if (kind == Kind::kSquaresOfX || kind == Kind::kSlope) {
      result = kind == Kind::kSlope ? slope : x;
      return true;
    }
    if (x == 0 || (kind == Kind::kFit && state.x.weight == 1)) return false;
    if (kind == Kind::kIntercept) {
      result = state.levels.second + state.y.mean - (slope * (state.levels.first + state.x.mean));
    } else {
      const double y = squares(state.y);
      result = y != 0 ? slope * (state.products / y) : 1;
    }
    return true;
  }

  Kind kind;
};

struct HigherMomentsFold : OfOneColumn<double> {
  enum class Kind : uint8_t { kErrorOfMean, kSkewness, kKurtosis, kKurtosisOfSample };
  // The sums are of the powers of the distances from the mean.
  struct State {
    Moments low;
    double cubes = 0;
    double fourths = 0;
    double level = 0;
  };
  using Result = double;

  static void Add(State& state, double input) {
    state = Join(state, {.low = MomentsOf(input * 0), .level = input});
  }
  static State Join(const State& one, State other) {
    const double m = one.low.weight;
    const double n = other.low.weight;
    if (m == 0) return other;
    if (n == 0) return one;
    other.low.mean += other.level - one.level;
    const double gap = other.low.mean - one.low.mean;
    const double step = gap / (m + n);
    const double base = gap * step * step * m * n;
    const double cubes =
        (base * (m - n)) + (3 * step * ((m * other.low.squares) - (n * one.low.squares)));
    const double fourths =
        (base * step * ((m * m) - (m * n) + (n * n))) +
        (6 * step * step * ((m * m * other.low.squares) + (n * n * one.low.squares))) +
        (4 * step * ((m * other.cubes) - (n * one.cubes)));
    return {one.low + other.low, one.cubes + other.cubes + cubes,
            one.fourths + other.fourths + fourths, one.level};
  }

  bool Finish(const State& state, Result& result) const {
    const double n = state.low.weight;
    const double squares = state.low.squares;
    if (n <= 1) return false;
    if (kind == Kind::kErrorOfMean) {
      result = FiniteSpread(std::sqrt(squares / (n - 1) / n), n, "SEM");
      return true;
    }
    if (squares == 0 || (kind == Kind::kSkewness && n <= 2) ||
        (kind == Kind::kKurtosisOfSample && n <= 3)) {
      return false;
    }
    if (kind == Kind::kSkewness) {
      result = n / (n - 2) * state.cubes / squares * std::sqrt((n - 1) / squares);
    } else {
      result = (n * state.fourths / squares / squares) - 3;
      if (kind == Kind::kKurtosisOfSample)
        result = (n - 1) * (((n + 1) * result) + 6) / ((n - 2) * (n - 3));
    }
    FiniteSpread(result, n, kind == Kind::kSkewness ? "SKEW" : "Kurtosis");
    return true;
  }

  Kind kind;
};

}  // namespace lacuna::query
