#include "query/sums/exact_aggregates.h"

#include <map>
#include <optional>
#include <string_view>
#include <tuple>

#include "duckdb/planner/expression/bound_aggregate_expression.hpp"
#include "query/sums/fold_aggregate.h"
#include "query/sums/powers.h"
#include "query/types/window_frames.h"

namespace lacuna::query {
namespace {

using duck::LogicalType;
using Answer = std::optional<double>;

// A product is the sum of its factors' logarithms, of which it keeps 11 bits more than a double
// has.
struct Factors : OfDoubles {
  void Add(double value) {
    ++rows;
    is_negative ^= std::signbit(value);
    int exponent = 0;
    const long double rest = std::log2(std::frexp(std::abs(value), &exponent) * 2.0L);
    twos += exponent - 1;
    const auto rounded = static_cast<double>(rest);
    logarithms.Add({rounded});
    if (std::isfinite(rounded)) logarithms.Add({static_cast<double>(rest - rounded)});
  }
  void Merge(const Factors& other) {
    rows += other.rows;
    is_negative ^= other.is_negative;
    twos += other.twos;
    logarithms.Merge(other.logarithms);
  }

  ExactSum<1> logarithms;
  int64_t twos = 0;
  bool is_negative = false;
};

template <size_t kPower>
WideFloat SumOf(const Powers<kPower>& powers) {
  return powers.sum.Total();
}

// Each of these four is a sum over the rows' distances from the mean. What cancels does so exactly,
// before anything is divided.
long double Squares(const Powers<2>& of) {
  const WideFloat sum = SumOf<1>(of);
  return static_cast<long double>((SumOf<2>(of) * of.rows) - (sum * sum)) / of.rows;
}

long double Cubes(const Powers<3>& of) {
  const WideFloat sum = SumOf<1>(of);
  const WideFloat n = of.rows;
  return static_cast<long double>(
      ((((n * SumOf<3>(of)) - (3 * sum * SumOf<2>(of))) * n) + (2 * pow(sum, 3))) / (n * n));
}

long double Fourths(const Powers<4>& of) {
  const WideFloat sum = SumOf<1>(of);
  const WideFloat n = of.rows;
  const WideFloat upper = ((n * SumOf<4>(of)) - (4 * sum * SumOf<3>(of))) * n;
  return static_cast<long double>(
      (((upper + (6 * sum * sum * SumOf<2>(of))) * n) - (3 * pow(sum, 4))) / pow(n, 3));
}

long double Products(const Pairs& of) {
  const WideFloat all = (of.products.Total() * of.rows) - (SumOf<1>(of.x) * SumOf<1>(of.y));
  return static_cast<long double>(all) / of.rows;
}

// As in the engine, a spread of several values must be finite.
double InRange(long double spread, const Powers<0>& of, const char* name) {
  const auto value = static_cast<double>(spread);
  if (of.rows > 1 && !std::isfinite(value))
    throw duck::OutOfRangeException("%s is out of range!", name);
  return value;
}

long double FiniteSquares(const Powers<2>& of) {
  const long double squares = Squares(of);
  InRange(squares / of.rows, of, "VARPOP");
  return squares;
}

Answer Sum(const Powers<1>& of) { return of.sum.Rounded(); }
Answer Mean(const Powers<1>& of) { return *Sum(of) / static_cast<double>(of.rows); }

Answer Product(const Factors& of) {
  const WideFloat all = of.logarithms.Total() + of.twos;
  const WideFloat whole = isfinite(all) ? floor(all) : WideFloat();
  const long double size =
      std::exp2(static_cast<long double>(all - whole)) * std::exp2(static_cast<long double>(whole));
  return of.is_negative ? -size : size;
}

template <bool kOfSample, bool kRoot>
Answer Spread(const Powers<2>& of) {
  constexpr std::array kNames = {"VARPOP", "VARSAMP", "STDDEV_POP", "STDDEV_SAMP"};
  if (kOfSample && of.rows == 1) return std::nullopt;
  const long double variance = Squares(of) / (of.rows - int{kOfSample});
  return InRange(kRoot ? std::sqrt(variance) : variance, of,
                 kNames[int{kOfSample} + (2 * int{kRoot})]);
}

Answer ErrorOfMean(const Powers<2>& of) {
  if (of.rows == 1) return std::nullopt;
  return InRange(std::sqrt(Squares(of) / (of.rows - 1) / of.rows), of, "SEM");
}

Answer Skewness(const Powers<3>& of) {
  const long double n = of.rows;
  const long double squares = Squares(of);
  if (n <= 2 || squares == 0) return std::nullopt;
  return InRange(n / (n - 2) * Cubes(of) / squares * std::sqrt((n - 1) / squares), of, "SKEW");
}

template <bool kOfSample>
Answer Kurtosis(const Powers<4>& of) {
  const long double n = of.rows;
  const long double squares = Squares(of);
  if (n <= (kOfSample ? 3 : 1) || squares == 0) return std::nullopt;
  const long double excess = (n * Fourths(of) / squares / squares) - 3;
  return InRange(kOfSample ? (n - 1) * (((n + 1) * excess) + 6) / ((n - 2) * (n - 3)) : excess, of,
                 "Kurtosis");
}

template <bool kOfSample>
Answer Covariance(const Pairs& of) {
  if (kOfSample && of.rows == 1) return std::nullopt;
  return Products(of) / (of.rows - int{kOfSample});
}

Answer Correlation(const Pairs& of) {
  const long double both = FiniteSquares(of.x) * FiniteSquares(of.y);
  return both != 0 ? Products(of) / std::sqrt(both) : NAN;
}

Answer Slope(const Pairs& of) {
  const long double squares = FiniteSquares(of.x);
  return squares != 0 ? Products(of) / squares : NAN;
}

Answer Intercept(const Pairs& of) {
  const long double squares = FiniteSquares(of.x);
  if (squares == 0) return std::nullopt;
  const WideFloat all = (SumOf<1>(of.y) * SumOf<2>(of.x)) - (SumOf<1>(of.x) * of.products.Total());
  return static_cast<long double>(all) / of.rows / squares;
}

Answer Fit(const Pairs& of) {
  const long double x = FiniteSquares(of.x);
  if (of.rows == 1 || x == 0) return std::nullopt;
  const long double y = FiniteSquares(of.y);
  return y != 0 ? std::pow(Products(of), 2) / x / y : 1;
}

Answer MeanOfX(const Pairs& of) { return Mean(of.x); }
Answer MeanOfY(const Pairs& of) { return Mean(of.y); }
Answer SquaresOfX(const Pairs& of) { return FiniteSquares(of.x); }
Answer SquaresOfY(const Pairs& of) { return FiniteSquares(of.y); }
Answer ProductsOfBoth(const Pairs& of) { return Products(of); }

// A fold, as in series/folds.h. Its formula is asked only if there is a row.
template <typename Sums, Answer (*kFormula)(const Sums&)>
struct Exact {
  using State = Sums;
  using Input = Sums::Input;

  static void ReadAll(std::span<duck::Vector> arguments, size_t count, const auto& visit) {
    Sums::ReadAll(arguments, count, visit);
  }
  [[gnu::flatten]] static void Add(Sums& sums, const Input& input) { sums.Add(input); }
  static void AddAll(Sums& sums, std::span<const double> terms)
    requires std::is_same_v<Sums, Powers<1>>
  {
    sums.rows += std::ssize(terms);
    sums.sum.AddAll(terms);
  }
  static void Merge(Sums& sums, const Sums& later) { sums.Merge(later); }
  static bool Finish(const Sums& sums, double& result) {
    const Answer answer = sums.rows > 0 ? kFormula(sums) : std::nullopt;
    result = answer.value_or(0);
    return answer.has_value();
  }

  Exact operator()(const duck::AggregateInputData& /*input*/) const { return {}; }
};

template <auto kFormula>
duck::AggregateFunction Make() {
  return []<typename Sums>(Answer (*)(const Sums&)) {
    using Fold = Exact<Sums, kFormula>;
    return FoldAggregate<Fold, Fold>::Make(
        duck::vector<LogicalType>(std::is_same_v<Sums, Pairs> ? 2 : 1, LogicalType::DOUBLE));
  }(kFormula);
}

const duck::AggregateFunction* ExactFormOf(const duck::AggregateFunction& function) {
  // clang-format off
  static const std::map<std::string_view, duck::AggregateFunction> kForms = {
      {"sum", Make<Sum>()}, {"fsum", Make<Sum>()}, {"kahan_sum", Make<Sum>()},
      {"sumkahan", Make<Sum>()}, {"product", Make<Product>()},
      {"avg", Make<Mean>()}, {"favg", Make<Mean>()}, {"mean", Make<Mean>()},
      {"var_pop", Make<Spread<false, false>>()}, {"stddev_pop", Make<Spread<false, true>>()},
      {"var_samp", Make<Spread<true, false>>()}, {"stddev_samp", Make<Spread<true, true>>()},
      {"variance", Make<Spread<true, false>>()}, {"stddev", Make<Spread<true, true>>()},
      {"sem", Make<ErrorOfMean>()}, {"skewness", Make<Skewness>()},
      {"kurtosis_pop", Make<Kurtosis<false>>()}, {"kurtosis", Make<Kurtosis<true>>()},
      {"covar_pop", Make<Covariance<false>>()}, {"covar_samp", Make<Covariance<true>>()},
      {"corr", Make<Correlation>()}, {"regr_r2", Make<Fit>()},
      {"regr_slope", Make<Slope>()}, {"regr_intercept", Make<Intercept>()},
      {"regr_avgx", Make<MeanOfX>()}, {"regr_avgy", Make<MeanOfY>()},
      {"regr_sxx", Make<SquaresOfX>()}, {"regr_syy", Make<SquaresOfY>()},
      {"regr_sxy", Make<ProductsOfBoth>()}};
  // clang-format on
  const auto form = kForms.find(function.name);
  const bool fits = form != kForms.end() && form->second.arguments == function.arguments;
  return fits ? &form->second : nullptr;
}

const duck::AggregateFunction* ExactFormOf(const duck::Expression& call) {
  const duck::AggregateFunction* function = nullptr;
  if (call.GetExpressionClass() == duck::ExpressionClass::BOUND_AGGREGATE) {
    function = &call.Cast<duck::BoundAggregateExpression>().function;
  } else if (call.GetExpressionClass() == duck::ExpressionClass::BOUND_WINDOW) {
    function = call.Cast<duck::BoundWindowExpression>().aggregate.get();
  }
  return function != nullptr ? ExactFormOf(*function) : nullptr;
}

size_t ExactStateBytes(const duck::Expression& call) {
  const duck::AggregateFunction* form = ExactFormOf(call);
  return form != nullptr ? form->state_size(*form) : 0;
}

// A group's keys and states must fit in one of the engine's blocks. Calls get that room in the
// order of their states' sizes, so sums and means come first and correlations last. Calls of one
// size all get it or none does. Returns the least size that gets none.
size_t LeastStateWithoutRoom(const duck::LogicalOperator& op) {
  constexpr size_t kBytesMax = DEFAULT_BLOCK_ALLOC_SIZE / 2;
  std::map<size_t, size_t> calls_by_size;
  for (const ExpressionPtr& call : op.expressions) ++calls_by_size[ExactStateBytes(*call)];
  size_t bytes = 0;
  for (const auto& [size, calls] : calls_by_size) {
    bytes += size * calls;
    if (bytes > kBytesMax) return size;
  }
  return SIZE_MAX;
}

}  // namespace

bool AddsUpFloats(const duck::Expression& call) { return ExactFormOf(call) != nullptr; }

ExactState StateOfExactForm(const duck::AggregateFunction& function) {
  const duck::AggregateFunction* form = ExactFormOf(function);
  if (form == nullptr || form->update != function.update) return ExactState::kOther;
  switch (function.state_size(function)) {
    case sizeof(Powers<1>):
      return ExactState::kFirstPowers;
    case sizeof(Powers<2>):
      return ExactState::kSecondPowers;
    case sizeof(Pairs):
      return ExactState::kPairs;
    case sizeof(Powers<3>):  // The compiler refuses two cases of one size.
    case sizeof(Powers<4>):
    case sizeof(Factors):
    default:
      return ExactState::kOther;
  }
}

bool WillRoundOnce(const duck::Expression& call) {
  return AddsUpFloats(call) && (call.GetExpressionClass() != duck::ExpressionClass::BOUND_WINDOW ||
                                HasWholePartition(call.Cast<duck::BoundWindowExpression>()));
}

bool HasRoomForExactStates(const duck::LogicalOperator& op) {
  return LeastStateWithoutRoom(op) == SIZE_MAX;
}

void RoundOnce(duck::Expression& call) {
  const duck::AggregateFunction* form = ExactFormOf(call);
  if (form == nullptr) return;
  const auto replace = [&](duck::AggregateFunction& function) {
    function.name = std::exchange(function, *form).name;
    function.order_dependent = duck::AggregateOrderDependent::NOT_ORDER_DEPENDENT;
  };
  if (call.GetExpressionClass() == duck::ExpressionClass::BOUND_AGGREGATE) {
    auto& aggregate = call.Cast<duck::BoundAggregateExpression>();
    replace(aggregate.function);
    aggregate.order_bys.reset();
  } else {
    replace(*call.Cast<duck::BoundWindowExpression>().aggregate);
  }
}

void RoundAggregatesOnce(duck::LogicalOperator& plan) {
  for (const auto& child : plan.children) RoundAggregatesOnce(*child);
  const size_t too_large = LeastStateWithoutRoom(plan);
  for (const ExpressionPtr& call : plan.expressions) {
    if (WillRoundOnce(*call) && ExactStateBytes(*call) < too_large) RoundOnce(*call);
  }
}

}  // namespace lacuna::query
