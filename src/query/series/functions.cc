#include "query/series/functions.h"

#include <numbers>
#include <set>
#include <string_view>

#include "base/text.h"
#include "duckdb/execution/expression_executor.hpp"
#include "duckdb/main/extension/extension_loader.hpp"
#include "query/sums/fold_aggregate.h"
#include "query/types/file_types.h"
#include "query/types/time/digits.h"

namespace lacuna::query {
namespace {

using duck::AggregateFunction;
using duck::LogicalType;
using duck::Vector;
using Arguments = duck::vector<ExpressionPtr>;
using Bound = duck::unique_ptr<duck::FunctionData>;

template <typename Fold>
struct OfWeighting {
  const Fold& operator()(const duck::AggregateInputData& input) const {
    return std::get<Fold>(input.bind_data->Cast<Weighting>().fold);
  }
};

// It takes a value, and then one or two more arguments.
template <typename Fold>
void Register(duck::ExtensionLoader& loader, const char* name,
              duck::bind_aggregate_function_t bind) {
  AggregateFunction function =
      FoldAggregate<Fold, OfWeighting<Fold>>::Make({LogicalType::DOUBLE, LogicalType::ANY});
  function.bind = bind;
  duck::AggregateFunctionSet forms(name);
  forms.AddFunction(function);
  function.arguments.emplace_back(LogicalType::ANY);
  forms.AddFunction(function);
  loader.RegisterFunction(std::move(forms));
}

Bound WeightingBy(const auto& fold) {
  auto weighting = duck::make_uniq<Weighting>();
  weighting->fold = fold;
  return weighting;
}

// A type of 64 bits that holds such a time exactly.
LogicalType TimeType(const AggregateFunction& function, const LogicalType& type) {
  using enum duck::LogicalTypeId;
  if (IsNanos(type)) return type;
  switch (type.id()) {
    case UNKNOWN:
      throw duck::ParameterNotResolvedException();
    case TIME:
    case TIMESTAMP:
    case TIMESTAMP_TZ:
      return type;
    case DATE:
    case TIMESTAMP_SEC:
    case TIMESTAMP_MS:
      return LogicalType::TIMESTAMP;
    default:
      if (type.IsIntegral() || type.id() == SQLNULL) return LogicalType::BIGINT;
      throw duck::BinderException("%s needs a time or an integer as its second argument, not a %s",
                                  function.name, type.ToString());
  }
}

duck::Value LastConstant(duck::ClientContext& context, const AggregateFunction& function,
                         const Arguments& arguments) {
  if (arguments.back()->HasParameter()) throw duck::ParameterNotResolvedException();
  if (!arguments.back()->IsFoldable()) {
    throw duck::BinderException(
        "write %s(value, alpha) or %s(value, time, half_life), with a constant as the last "
        "argument",
        function.name, function.name);
  }
  return duck::ExpressionExecutor::EvaluateScalar(context, *arguments.back());
}

double Alpha(const AggregateFunction& function, const duck::Value& value) {
  const double alpha = value.type().IsNumeric() ? value.GetValue<double>() : 0;
  if (alpha > 0 && alpha <= 1) return alpha;
  throw duck::BinderException(
      "the alpha of %s must be above 0 and at most 1, not %s; for a span of n rows it is 2 / (n + "
      "1)",
      function.name, value.ToString());
}

// In the units of the function's time.
double HalfLife(duck::ClientContext& context, const AggregateFunction& function,
                duck::Value value) {
  const LogicalType& time = function.arguments[1];
  const bool counts = !IsNanos(time) && time.IsIntegral();
  if (counts != (value.type().IsNumeric() && !IsNanos(value.type()))) {
    throw duck::BinderException("the half-life of %s must be %s for a time of type %s, not %s",
                                function.name, counts ? "a number" : "an interval", time.ToString(),
                                value.ToString());
  }
  const double unit_nanos = IsNanos(time) ? 1 : kNanosPerMicro;
  const double length =
      counts
          ? value.GetValue<double>()
          : static_cast<double>(value.CastAs(context, DurationType()).GetValueUnsafe<int64_t>()) /
                unit_nanos;
  if (length > 0 && std::isnormal(length)) return length;
  throw duck::BinderException("the half-life of %s must be above zero, not %s", function.name,
                              value.ToString());
}

template <EmaFold::Kind kKind>
Bound BindEma(duck::ClientContext& context, AggregateFunction& function, Arguments& arguments) {
  const bool by_time = arguments.size() == 3;
  if (by_time) function.arguments[1] = TimeType(function, arguments[1]->return_type);
  const duck::Value constant = LastConstant(context, function, arguments);
  EmaFold fold;
  if (constant.IsNull()) return WeightingBy(fold);
  fold.kind = kKind;
  fold.columns = arguments.size() - 1;
  if (by_time) {
    fold.rate = std::numbers::ln2 / HalfLife(context, function, constant);
  } else {
    fold.alpha = Alpha(function, constant);
  }
  return WeightingBy(fold);
}

Bound BindTimeWeighted(duck::ClientContext& context, AggregateFunction& function,
                       Arguments& arguments) {
  LogicalType time = TimeType(function, arguments[1]->return_type);
  // Text takes the time's type, and otherwise neither of the two is rounded.
  if (const LogicalType& until = arguments.back()->return_type; until != LogicalType::VARCHAR)
    time = LogicalType::MaxLogicalType(context, time, TimeType(function, until));
  std::fill(function.arguments.begin() + 1, function.arguments.end(), TimeType(function, time));
  return WeightingBy(TimeWeightedFold{{arguments.size()}});
}

duck::ScalarFunction Marker(const char* name, const duck::vector<LogicalType>& types) {
  const auto refuse = [](duck::DataChunk&, duck::ExpressionState&, Vector&) { RefusePrevailing(); };
  const auto bind = [](duck::ClientContext&, duck::ScalarFunction& function, Arguments& arguments) {
    if (arguments[0]->HasParameter()) throw duck::ParameterNotResolvedException();
    function.return_type = arguments[0]->return_type;
    return Bound();
  };
  return {name, types, LogicalType::ANY, refuse, bind};
}

}  // namespace

void RefusePrevailing() {
  throw duck::BinderException(
      "prevailing() marks the start of a window in an inner or left join, as in ON t.symbol = "
      "q.symbol AND q.ts BETWEEN prevailing(t.ts - INTERVAL 1 SECOND) AND t.ts; put any other "
      "condition in a subquery or in WHERE");
}

void RegisterSeriesFunctions(duck::DatabaseInstance& database) {
  using enum EmaFold::Kind;
  duck::ExtensionLoader loader(database, "lacuna");
  Register<EmaFold>(loader, "ema", BindEma<kMean>);
  Register<EmaFold>(loader, "ema_var", BindEma<kVariance>);
  Register<EmaFold>(loader, "ema_stddev", BindEma<kDeviation>);
  Register<TimeWeightedFold>(loader, "time_weighted_avg", BindTimeWeighted);
  loader.RegisterFunction(Marker(kPrevailingFunction, {LogicalType::ANY}));
  loader.RegisterFunction(
      Marker(kHiddenStartFunction, {LogicalType::ANY, LogicalType::BOOLEAN, LogicalType::ANY}));
}

bool IsSeriesFunction(const std::string& name) {
  static const std::set<std::string_view> kNames = {"ema", "ema_var", "ema_stddev",
                                                    "time_weighted_avg", kPrevailingFunction};
  return kNames.contains(ToLower(name));
}

const Weighting* Weighting::Of(const duck::FunctionData* data) {
  return dynamic_cast<const Weighting*>(data);
}

Bound Weighting::Copy() const { return WeightingBy(fold); }

bool Weighting::Equals(const duck::FunctionData& other) const {
  return Of(&other) != nullptr && fold == Of(&other)->fold;
}

const OfObservations& Weighting::inputs() const {
  return *std::visit([](const OfObservations& one) { return &one; }, fold);
}

}  // namespace lacuna::query
