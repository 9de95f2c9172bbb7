#include "query/postgres/estimated_results.h"

#include <algorithm>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "duckdb/common/type_visitor.hpp"
#include "duckdb/planner/expression/list.hpp"
#include "query/postgres/estimates.h"
#include "query/postgres/plan.h"
#include "query/types/column_tracer.h"

namespace lacuna::query::postgres {
namespace {

using duck::ExpressionClass;
using duck::LogicalTypeId;

// PostgreSQL has these for floats alone, and converts a NUMERIC first.
bool IsOfFloatsOnly(const std::string& name) {
  static const std::set<std::string> kNames = {
      kAskedFloat, "acos", "asin", "atan",      "atan2",      "cbrt",    "corr",
      "cos",       "cosh", "cot",  "covar_pop", "covar_samp", "degrees", "quantile_cont",
      "radians",   "sin",  "sinh", "tan",       "tanh"};
  return kNames.contains(name) || name.starts_with("regr_");
}

class EstimateTracer final : public ColumnTracer {
 public:
  bool IsMarked(const duck::Expression& expression) const override {
    return KindOf(expression) == Kind::kEstimate;
  }

 private:
  static bool IsFloatingBeforeCasts(const duck::Expression& value) {
    if (value.GetExpressionClass() != ExpressionClass::BOUND_CAST)
      return value.return_type.IsFloating();
    return IsFloatingBeforeCasts(*value.Cast<duck::BoundCastExpression>().child);
  }

  // kFloat is a float to PostgreSQL too: one that was given, or is made without an estimate.
  enum class Kind : uint8_t { kEstimate, kFloat, kOther };

  // It visits each part once.
  Kind KindOf(const duck::Expression& expression) const {
    const auto keeps_digits = [](const duck::LogicalType& type) {
      return type.id() == LogicalTypeId::DOUBLE || type.id() == LogicalTypeId::VARCHAR;
    };
    const duck::LogicalType& type = expression.return_type;
    const ExpressionClass form = expression.GetExpressionClass();
    const std::string name = FunctionOf(expression);
    // What is left of an estimate that is rounded is the number that PostgreSQL gives.
    static const std::set<std::string> kEnds = {"__pg_round", "ceil",  "ceiling",
                                                "floor",      "round", "trunc"};
    const bool passes_on = !kEnds.contains(name) && duck::TypeVisitor::Contains(type, keeps_digits);
    const Kind plain = type.IsFloating() ? Kind::kFloat : Kind::kOther;
    // The binder makes no REAL of a NUMERIC.
    if (IsOfFloatsOnly(name) || type == duck::LogicalType::FLOAT) return plain;
    if (passes_on && (name == kLongLiteral || MakesEstimate(name))) return Kind::kEstimate;
    if (form == ExpressionClass::BOUND_COLUMN_REF)
      return IsMarkedColumn(expression) ? Kind::kEstimate : plain;
    std::set<Kind> parts;
    bool has_doubles = false;
    for (const duck::Expression* part : SourcesOf(expression)) {
      parts.insert(KindOf(*part));
      has_doubles = has_doubles || IsFloatingBeforeCasts(*part);
    }
    // To PostgreSQL too, a NUMERIC that meets a float is one.
    if (type.IsFloating() && parts.contains(Kind::kFloat)) return Kind::kFloat;
    if (passes_on && parts.contains(Kind::kEstimate)) return Kind::kEstimate;
    // The binder also casts integers and NUMERICs to meet an estimate.
    const bool is_numeric = has_doubles || form == ExpressionClass::BOUND_CAST ||
                            form == ExpressionClass::BOUND_CONSTANT;
    return is_numeric ? Kind::kOther : plain;
  }
};

}  // namespace

void RefuseEstimatedResults(duck::ClientContext&, duck::LogicalOperator& plan) {
  const std::vector<bool> columns = EstimateTracer().Visit(plan);
  if (const auto found = std::ranges::find(columns, true); found != columns.end()) {
    throw duck::NotImplementedException(
        "column %d would be a NUMERIC in PostgreSQL, but roots, powers, logarithms, variances and "
        "very long numbers are floats here. Ask for a float, as in stddev(x::float8), or "
        "round it, as in round(stddev(x), 4)",
        found - columns.begin() + 1);
  }
  VisitExpressions(plan, [](ExpressionPtr& place) {
    const std::string name = FunctionOf(*place);
    if (name != kAskedFloat && name != kLongLiteral) return;
    ExpressionPtr value = std::move(place->Cast<duck::BoundFunctionExpression>().children[0]);
    place = std::move(value);
  });
}

void RegisterMarksOfFloats(duck::ExtensionLoader& loader) {
  for (const char* name : {kAskedFloat, kLongLiteral}) {
    loader.RegisterFunction(duck::ScalarFunction(name, {duck::LogicalType::DOUBLE},
                                                 duck::LogicalType::DOUBLE,
                                                 duck::ScalarFunction::NopFunction));
  }
}

}  // namespace lacuna::query::postgres
