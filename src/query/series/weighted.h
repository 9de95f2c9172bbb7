// Means and variances whose weights come from the order of the rows, as folds (folds.h).
#pragma once

#include <algorithm>
#include <cmath>
#include <limits>

#include "query/series/folds.h"
#include "query/types/vector_values.h"

namespace lacuna::query {

struct Observation {
  double value = 0;
  int64_t time = 0;
  int64_t until = std::numeric_limits<int64_t>::min();
};

// The times of a run of rows. The engine also joins runs of different partitions, for states that
// it never finishes. So times that go back are an error only at the end.
struct TimeSpan {
  // Returns the time between the two runs.
  double Extend(const TimeSpan& later) {
    goes_back |= later.goes_back || later.first < last;
    return Between(std::exchange(last, later.last), later.first);
  }
  static double Between(int64_t start, int64_t end) {
    return static_cast<double>(static_cast<uint64_t>(end) - static_cast<uint64_t>(start));
  }
  void Check() const {
    if (!goes_back) return;
    throw duck::InvalidInputException(
        "a function that weights by time got its rows out of order; ORDER BY that time, ascending");
  }

  int64_t first = 0;
  int64_t last = 0;
  bool any = false;
  bool goes_back = false;
};

struct OfObservations {
  using Input = Observation;
  using Result = double;

  void Read(const FoldArguments& arguments, size_t row, const auto& visit) const {
    if (columns == 0 || arguments[0].IsNull(row) || arguments[1].IsNull(row) ||
        arguments[2].IsNull(row))
      return;
    visit(Observation{arguments[0].As<double>()[row],
                      columns > 1 ? arguments[1].As<int64_t>()[row] : 0,
                      columns > 2 ? arguments[2].As<int64_t>()[row] : Observation().until});
  }
  // Calls visit(row, observation) for each row that Read would give.
  void ReadAll(std::span<duck::Vector> arguments, size_t count, const auto& visit) const {
    const auto pack = [&](size_t row, auto... fields) { visit(row, Observation{fields...}); };
    if (columns == 1) ForEachValue<double>(arguments, count, pack);
    if (columns == 2) ForEachValue<double, int64_t>(arguments, count, pack);
    if (columns == 3) ForEachValue<double, int64_t, int64_t>(arguments, count, pack);
  }
  bool operator==(const OfObservations&) const = default;

  size_t columns = 0;  // how many of an Observation's fields are arguments. With 0, no row counts.
};

// The first row has all the weight, and each later one takes a share from those before it. That
// share is `alpha`, or else what decays at `rate` in the time since the row before.
struct EmaFold : OfObservations {
  enum class Kind : uint8_t { kMean, kVariance, kDeviation };

  struct Weights {
    Moments moments;
    double pairs = 0;  // the square of the sum of the weights, less the sum of their squares

    friend Weights operator+(const Weights& one, const Weights& other) {
      return {one.moments + other.moments,
              one.pairs + other.pairs + (2 * one.moments.weight * other.moments.weight)};
    }
    Weights Times(double factor) const {
      return {{Fade(moments.weight, factor), moments.mean, Fade(moments.squares, factor)},
              Fade(pairs, factor * factor)};
    }
  };
  // The first row is kept apart, since its share depends on what comes before the run.
  struct State {
    TimeSpan times;
    double first = 0;
    double kept = 1;  // the share that the other rows leave
    Weights others;
    bool finite = true;
  };

  void Add(State& state, const Observation& row) const {
    if (state.times.any) {
      Push(state, row.value, {row.time, row.time});
    } else {
      state = {{row.time, row.time, true}, row.value};
    }
    state.finite &= std::isfinite(row.value);
  }
  State Join(State earlier, const State& later) const {
    if (!earlier.times.any) return later;
    if (!later.times.any) return earlier;
    Push(earlier, later.first, later.times);
    earlier.kept = Fade(earlier.kept, later.kept);
    earlier.others = earlier.others.Times(later.kept) + later.others;
    earlier.finite &= later.finite;
    return earlier;
  }
  bool Finish(const State& state, double& result) const {
    if (!state.times.any) return false;
    state.times.Check();
    const Weights all = Weights{{state.kept, state.first}} + state.others;
    if (kind != Kind::kMean && all.pairs == 0) return false;
    result = kind == Kind::kMean ? all.moments.mean : all.moments.squares / all.pairs;
    if (kind == Kind::kDeviation) result = std::sqrt(result);
    if (!state.finite) result = NAN;
    return true;
  }
  bool operator==(const EmaFold&) const = default;

  Kind kind = Kind::kMean;
  double alpha = 0;
  double rate = 0;

 private:
  // A number that decays would otherwise end up subnormal for good, and those are slow.
  static double Fade(double amount, double factor) {
    const double left = amount * factor;
    return left < std::numeric_limits<double>::min() ? 0 : left;
  }
  void Push(State& state, double value, const TimeSpan& times) const {
    double share = alpha;
    double rest = 1 - alpha;
    if (columns > 1) {
      // The smaller of the two is computed directly, to keep its digits.
      const double decay = rate * state.times.Extend(times);
      rest = decay < 1 ? 0 : std::exp(-decay);
      share = decay < 1 ? -std::expm1(-decay) : 1 - rest;
      if (decay < 1) rest = 1 - share;
    }
    state.kept = Fade(state.kept, rest);
    state.others = state.others.Times(rest) + Weights{{share, value}};
  }
};

// Each value stands until the next row's time, and the last until the latest `until`.
struct TimeWeightedFold : OfObservations {
  struct State {
    TimeSpan times;
    double area = 0;
    double last = 0;
    int64_t until = 0;
  };

  static void Add(State& state, const Observation& row) {
    if (!state.times.any) state = {{row.time, row.time, true}, 0, 0, row.until};
    const double stood = state.times.Extend({row.time, row.time});
    if (stood > 0) state.area += state.last * stood;
    state.last = row.value;
    state.until = std::max(state.until, row.until);
  }
  static State Join(State earlier, const State& later) {
    if (!earlier.times.any) return later;
    if (!later.times.any) return earlier;
    const double stood = earlier.times.Extend(later.times);
    const double added = later.area + (stood > 0 ? earlier.last * stood : 0);
    return {earlier.times, earlier.area + added, later.last, std::max(earlier.until, later.until)};
  }
  static bool Finish(State state, double& result) {
    if (!state.times.any) return false;
    state.times.Check();
    if (state.until > state.times.last) Add(state, {state.last, state.until});
    const double whole = TimeSpan::Between(state.times.first, state.times.last);
    result = whole > 0 ? state.area / whole : state.last;
    return true;
  }
  bool operator==(const TimeWeightedFold&) const = default;
};

}  // namespace lacuna::query
