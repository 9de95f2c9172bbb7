#include "query/postgres/estimates.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <set>
#include <utility>

#include "duckdb/common/vector_operations/binary_executor.hpp"
#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/logical_operator_visitor.hpp"
#include "duckdb/planner/operator/logical_aggregate.hpp"
#include "format/bounds.h"
#include "query/postgres/numeric.h"

namespace lacuna::query::postgres {
namespace {

using duck::ExpressionClass;
using duck::hugeint_t;
using duck::LogicalType;
using duck::Value;
using format::Int128;
using Real = long double;

constexpr std::string_view kPrefix = "__pg_";
constexpr std::string_view kEstimate = "__pg_estimate_";
constexpr std::array<std::string_view, 6> kSpreads = {"stddev",   "stddev_samp", "stddev_pop",
                                                      "variance", "var_samp",    "var_pop"};

// A NUMERIC, as units over a power of ten.
struct Fraction {
  Int128 units;
  Int128 one;

  Real value() const { return static_cast<Real>(units) / static_cast<Real>(one); }
};

// Near 1, the digits that matter are those of the difference.
Real Logarithm(Fraction x) {
  if (x.units <= 0) throw duck::OutOfRangeException("cannot take logarithm of zero or less");
  if (x.value() < 0.5) return std::log(x.value());
  return std::log1p(Fraction{x.units - x.one, x.one}.value());
}

Real NotZero(Real value) {
  if (std::isnormal(static_cast<double>(value))) return value;
  throw duck::OutOfRangeException("value out of range of DOUBLE PRECISION");
}

Real Power(Fraction x, Fraction y) {
  if (x.units == 0 && y.units >= 0) return y.units == 0 ? 1 : 0;
  if (x.units < 0 && y.units % y.one != 0)
    throw duck::OutOfRangeException("a negative number raised to a non-integer power is complex");
  const Fraction size{x.units < 0 ? -x.units : x.units, x.one};
  const Real power = std::abs(size.value() - 1) < 0.5 ? std::exp(y.value() * Logarithm(size))
                                                      : std::pow(size.value(), y.value());
  if (power >= 0x1p53 && static_cast<double>(power) != power) {
    throw duck::NotImplementedException(
        "this power of a NUMERIC has more whole digits than are sure here; cast to DOUBLE "
        "PRECISION");
  }
  return NotZero(x.units < 0 && y.units / y.one % 2 != 0 ? -power : power);
}

Real Root(Fraction x, Fraction /*unused*/) {
  if (x.units < 0) throw duck::OutOfRangeException("cannot take square root of a negative number");
  return std::sqrt(x.value());
}

Real LogarithmTo(Fraction base, Fraction x) {
  if (base.units == base.one) throw duck::OutOfRangeException("division by zero");
  return Logarithm(x) / Logarithm(base);
}

Real Exponential(Fraction x, Fraction /*unused*/) { return NotZero(std::exp(x.value())); }
Real Natural(Fraction x, Fraction /*unused*/) { return Logarithm(x); }

Int128 OneOf(const LogicalType& type) {
  return UnitsOf(duck::Hugeint::POWERS_OF_TEN[ScaleOf(type)]);
}

template <Real (*Function)(Fraction, Fraction)>
void RunEstimate(duck::DataChunk& rows, duck::ExpressionState&, duck::Vector& result) {
  const Int128 left = OneOf(rows.data[0].GetType());
  const Int128 right = OneOf(rows.data.back().GetType());
  duck::BinaryExecutor::Execute<hugeint_t, hugeint_t, double>(
      rows.data[0], rows.data.back(), result, rows.size(), [&](hugeint_t a, hugeint_t b) {
        return static_cast<double>(Function({UnitsOf(a), left}, {UnitsOf(b), right}));
      });
}

// Welford's sums, of the differences from the first value. Those are exact, however large it is.
struct Spread {
  hugeint_t first;
  double count;
  double mean;
  double squares;
};

double Difference(hugeint_t a, hugeint_t b) { return duck::Hugeint::Cast<double>(a - b); }

template <bool kOfSample, bool kRoot>
struct Spreading {
  template <typename State>
  static void Initialize(State& spread) {
    spread = {0, 0, 0, 0};
  }
  static void Add(const Spread& more, Spread& spread) {
    if (more.count == 0) return;
    if (spread.count == 0) spread.first = more.first;
    const double step = Difference(more.first, spread.first) + more.mean - spread.mean;
    const double share = more.count / (spread.count + more.count);
    spread.squares += more.squares + step * step * spread.count * share;
    spread.mean += step * share;
    spread.count += more.count;
  }
  template <typename Input, typename State, typename>
  static void Operation(State& spread, const Input& input, duck::AggregateUnaryInput&) {
    Add({input, 1, 0, 0}, spread);
  }
  template <typename Input, typename State, typename>
  static void ConstantOperation(State& spread, const Input& input, duck::AggregateUnaryInput&,
                                duck::idx_t count) {
    Add({input, static_cast<double>(count), 0, 0}, spread);
  }
  template <typename State, typename>
  static void Combine(const State& source, State& spread, duck::AggregateInputData&) {
    Add(source, spread);
  }
  template <typename Output, typename State>
  static void Finalize(State& spread, Output& output, duck::AggregateFinalizeData& data) {
    const Real count = spread.count - (kOfSample ? 1 : 0);
    if (count <= 0) return data.ReturnNull();
    const Real one = std::pow(Real{10}, data.input.bind_data->Cast<InputScale>().scale);
    const Real variance = spread.squares / count / one / one;
    output = static_cast<double>(kRoot ? std::sqrt(variance) : variance);
  }
  static bool IgnoreNull() { return true; }
};

template <bool kOfSample, bool kRoot>
duck::AggregateFunction Spreader(const LogicalType& input) {
  return duck::AggregateFunction::UnaryAggregate<Spread, hugeint_t, double,
                                                 Spreading<kOfSample, kRoot>>(input,
                                                                              LogicalType::DOUBLE);
}

duck::unique_ptr<duck::FunctionData> BindSpread(duck::ClientContext& context,
                                                duck::AggregateFunction& function,
                                                duck::vector<ExpressionPtr>& arguments) {
  const LogicalType input = arguments[0]->return_type;
  const std::string name = function.name;
  if (!IsInteger(input) && !IsNumeric(input))
    return BindEngineAggregate(context, name.substr(kPrefix.size()), function, arguments);
  const bool is_root = name.find("stddev") != std::string::npos;
  const auto make = name.ends_with("_pop")
                        ? (is_root ? Spreader<false, true> : Spreader<false, false>)
                        : (is_root ? Spreader<true, true> : Spreader<true, false>);
  function = make(Widest(input));
  function.name = name;
  function.order_dependent = duck::AggregateOrderDependent::NOT_ORDER_DEPENDENT;
  return duck::make_uniq<InputScale>(ScaleOf(input));
}

// Its second argument is the number of decimals that will be kept.
void RunSure(duck::DataChunk& rows, duck::ExpressionState&, duck::Vector& result) {
  duck::BinaryExecutor::Execute<
      double, int32_t,
      double>(rows.data[0], rows.data[1], result, rows.size(), [](double value, int32_t decimals) {
    if (std::abs(value) * std::pow(10, decimals) < 1e14) return value;
    throw duck::NotImplementedException(
        "roots, powers, logarithms and variances have only 14 sure digits here; keep the DOUBLE "
        "PRECISION, or ask for fewer digits, as in round(x::numeric, 4)");
  });
}

// Follows estimates up a plan.
class Guard {
 public:
  explicit Guard(duck::ClientContext& context) : context_(context) {}

  void Visit(duck::LogicalOperator& step) {
    using enum duck::LogicalOperatorType;
    for (auto& child : step.children) Visit(*child);
    duck::LogicalOperatorVisitor::EnumerateExpressions(
        step, [&](ExpressionPtr* expression) { Visit(*expression, std::nullopt); });
    if (!any_ || step.type == LOGICAL_GET) return;
    const duck::vector<duck::idx_t> tables = step.GetTableIndex();
    if (step.type == LOGICAL_PROJECTION || step.type == LOGICAL_WINDOW) {
      Note(tables.at(0), step.expressions);
    } else if (step.type == LOGICAL_AGGREGATE_AND_GROUP_BY) {
      const auto& aggregate = step.Cast<duck::LogicalAggregate>();
      Note(aggregate.group_index, aggregate.groups);
      Note(aggregate.aggregate_index, aggregate.expressions);
    } else {
      doubtful_tables_.insert(tables.begin(), tables.end());
    }
  }

 private:
  bool IsEstimate(const duck::Expression& expression) const {
    const std::string name = FunctionOf(expression);
    if (expression.return_type != LogicalType::DOUBLE) return false;
    if (expression.GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF) {
      const duck::ColumnBinding column = expression.Cast<duck::BoundColumnRefExpression>().binding;
      return doubtful_tables_.contains(column.table_index) ||
             columns_.contains({column.table_index, column.column_index});
    }
    bool any = MakesEstimate(name);
    duck::ExpressionIterator::EnumerateChildren(
        expression, [&](const duck::Expression& part) { any = any || IsEstimate(part); });
    return any;
  }

  void Note(duck::idx_t table, const duck::vector<ExpressionPtr>& columns) {
    for (size_t i = 0; i < columns.size(); ++i) {
      if (IsEstimate(*columns[i])) columns_.emplace(table, i);
    }
  }

  // `kept` is how many decimals a rounding just above it keeps.
  void Visit(ExpressionPtr& place, std::optional<int32_t> kept) {
    const std::string name = FunctionOf(*place);
    const bool is_cast = place->GetExpressionClass() == ExpressionClass::BOUND_CAST;
    std::vector<ExpressionPtr*> parts;
    duck::ExpressionIterator::EnumerateChildren(
        *place, [&](ExpressionPtr& part) { parts.push_back(&part); });
    std::optional<int32_t> kept_below = is_cast ? kept : std::nullopt;
    if (name == "round" || name == "trunc") {
      const auto digits = parts.size() == 1 ? Value(0) : ConstantValue(context_, **parts[1]);
      if (digits && !digits->IsNull()) kept_below = digits->GetValue<int32_t>();
    }
    for (ExpressionPtr* part : parts) Visit(*part, kept_below);
    any_ = any_ || MakesEstimate(name);
    const bool is_exact = IsInteger(place->return_type) || IsNumeric(place->return_type);
    const bool converts = name == "__pg_numeric" || (is_cast && is_exact);
    if (!any_ || (!converts && name != "__pg_round") || !IsEstimate(**parts[0])) return;
    ExpressionPtr& value = *parts[0];
    if (name != "__pg_numeric") value = Call(context_, "round", std::move(value));
    if (!converts) return;
    const int32_t scale = ScaleOf(place->return_type);
    value = Call(context_, "__pg_sure", std::move(value),
                 Constant(Value::INTEGER(std::min(scale, kept.value_or(scale)))));
  }

  duck::ClientContext& context_;
  bool any_ = false;
  std::set<std::pair<duck::idx_t, duck::idx_t>> columns_;
  std::set<duck::idx_t> doubtful_tables_;  // of unions and the like, above an estimate
};

}  // namespace

ExpressionPtr Estimate(Use& use) {
  static const std::map<std::string, std::string> kByArguments = {
      {"sqrt/1", "sqrt"},   {"exp/1", "exp"},   {"ln/1", "ln"},
      {"log/1", "log"},     {"log10/1", "log"}, {"log/2", "log"},
      {"power/2", "power"}, {"pow/2", "power"}, {"^/2", "power"}};
  const auto function = kByArguments.find(use.name + '/' + std::to_string(use.arguments.size()));
  // Of integers alone PostgreSQL makes floats, except that it has only one log with a base.
  bool any_numeric = use.name == "log" && use.arguments.size() == 2;
  for (const ExpressionPtr& argument : use.arguments) {
    const LogicalType& type = argument->return_type;
    if (!IsInteger(type) && !IsNumeric(type) && !IsUntyped(*argument)) return use.Plain();
    any_numeric = any_numeric || IsNumeric(type);
  }
  if (!any_numeric || function == kByArguments.end()) return use.Plain();
  if (function->second == "log" && use.arguments.size() == 1)
    use.arguments.insert(use.arguments.begin(), Constant(Value::INTEGER(10)));
  for (size_t i = 0; i < use.arguments.size(); ++i) {
    use.arguments[i] = AsNumeric(use.context, use.Take(i));
    use.Cast(i, Widest(use.Type(i)));
  }
  return use.As(std::string(kEstimate) + function->second);
}

bool IsSpread(std::string_view aggregate) {
  return std::ranges::find(kSpreads, aggregate) != kSpreads.end();
}

std::string FunctionOf(const duck::Expression& expression) {
  switch (expression.GetExpressionClass()) {
    case ExpressionClass::BOUND_FUNCTION:
      return expression.Cast<duck::BoundFunctionExpression>().function.name;
    case ExpressionClass::BOUND_AGGREGATE:
      return expression.Cast<duck::BoundAggregateExpression>().function.name;
    case ExpressionClass::BOUND_WINDOW: {
      const auto& aggregate = expression.Cast<duck::BoundWindowExpression>().aggregate;
      return aggregate ? aggregate->name : "";
    }
    default:
      return "";
  }
}

bool MakesEstimate(std::string_view name) {
  return name.starts_with(kEstimate) ||
         (name.starts_with(kPrefix) && IsSpread(name.substr(kPrefix.size())));
}

void GuardEstimates(duck::ClientContext& context, duck::LogicalOperator& plan) {
  Guard(context).Visit(plan);
}

void RegisterEstimates(duck::ExtensionLoader& loader) {
  const LogicalType number(duck::LogicalTypeId::DECIMAL);
  const LogicalType real = LogicalType::DOUBLE;
  const auto add = [&](duck::ScalarFunction function) {
    function.errors = duck::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
    loader.RegisterFunction(std::move(function));
  };
  const auto widen = [](duck::ClientContext&, duck::ScalarFunction& function,
                        duck::vector<ExpressionPtr>& arguments) {
    for (size_t i = 0; i < arguments.size(); ++i)
      function.arguments[i] = Widest(arguments[i]->return_type);
    return duck::unique_ptr<duck::FunctionData>();
  };
  const std::string prefix(kEstimate);
  add({prefix + "sqrt", {number}, real, RunEstimate<Root>, widen});
  add({prefix + "exp", {number}, real, RunEstimate<Exponential>, widen});
  add({prefix + "ln", {number}, real, RunEstimate<Natural>, widen});
  add({prefix + "log", {number, number}, real, RunEstimate<LogarithmTo>, widen});
  add({prefix + "power", {number, number}, real, RunEstimate<Power>, widen});
  add({"__pg_sure", {real, LogicalType::INTEGER}, real, RunSure});
  for (const std::string_view name : kSpreads) {
    auto function = Spreader<true, true>(LogicalType::ANY);
    function.name = std::string(kPrefix).append(name);
    function.bind = BindSpread;
    loader.RegisterFunction(std::move(function));
  }
}

}  // namespace lacuna::query::postgres
