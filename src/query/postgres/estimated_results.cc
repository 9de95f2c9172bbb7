#include "query/postgres/estimated_results.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "duckdb/common/type_visitor.hpp"
#include "duckdb/planner/column_binding_map.hpp"
#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/operator/list.hpp"
#include "query/postgres/estimates.h"
#include "query/postgres/plan.h"

namespace lacuna::query::postgres {
namespace {

using duck::ExpressionClass;
using duck::idx_t;
using duck::LogicalTypeId;
using Type = duck::LogicalOperatorType;

// PostgreSQL has these for floats alone, and converts a NUMERIC first.
bool IsOfFloatsOnly(const std::string& name) {
  static const std::set<std::string> kNames = {
      kAskedFloat, "acos", "asin", "atan",      "atan2",      "cbrt",    "corr",
      "cos",       "cosh", "cot",  "covar_pop", "covar_samp", "degrees", "quantile_cont",
      "radians",   "sin",  "sinh", "tan",       "tanh"};
  return kNames.contains(name) || name.starts_with("regr_");
}

class Tracer {
 public:
  // Says of each of the step's columns whether it is an estimate.
  std::vector<bool> Visit(duck::LogicalOperator& step) {
    std::vector<std::vector<bool>> inputs;
    for (auto& child : step.children) {
      inputs.push_back(Visit(*child));
      if (step.type == Type::LOGICAL_MATERIALIZED_CTE && inputs.size() == 1)
        ctes_[step.Cast<duck::LogicalMaterializedCTE>().table_index] = inputs[0];
    }
    Note(step, inputs);
    std::vector<bool> columns;
    for (const duck::ColumnBinding& column : step.GetColumnBindings())
      columns.push_back(estimates_.contains(column));
    return columns;
  }

 private:
  void Note(duck::LogicalOperator& step, const std::vector<std::vector<bool>>& inputs) {
    switch (step.type) {
      case Type::LOGICAL_PROJECTION:
      case Type::LOGICAL_WINDOW:
      case Type::LOGICAL_UNNEST:
        return Note(step.GetTableIndex().at(0), step.expressions);
      case Type::LOGICAL_AGGREGATE_AND_GROUP_BY:
        Note(step.Cast<duck::LogicalAggregate>().group_index,
             step.Cast<duck::LogicalAggregate>().groups);
        return Note(step.Cast<duck::LogicalAggregate>().aggregate_index, step.expressions);
      case Type::LOGICAL_EXPRESSION_GET:
        for (const auto& row : step.Cast<duck::LogicalExpressionGet>().expressions)
          Note(step.GetTableIndex().at(0), row);
        return;
      case Type::LOGICAL_CTE_REF:
        return Note(step.GetTableIndex().at(0), ctes_[step.Cast<duck::LogicalCTERef>().cte_index]);
      case Type::LOGICAL_UNION:
      case Type::LOGICAL_EXCEPT:
      case Type::LOGICAL_INTERSECT:
      case Type::LOGICAL_RECURSIVE_CTE:
        for (const std::vector<bool>& input : inputs) Note(step.GetTableIndex().at(0), input);
        return;
      default:
        return;
    }
  }

  void Note(idx_t table, const duck::vector<ExpressionPtr>& values) {
    for (idx_t i = 0; i < values.size(); ++i) {
      if (IsEstimate(*values[i])) estimates_.emplace(table, i);
    }
  }

  void Note(idx_t table, const std::vector<bool>& columns) {
    for (idx_t i = 0; i < columns.size(); ++i) {
      if (columns[i]) estimates_.emplace(table, i);
    }
  }

  // The parts whose values can come out in the expression's own.
  static std::vector<const duck::Expression*> SourcesOf(const duck::Expression& expression) {
    std::vector<const duck::Expression*> parts;
    const auto add = [&](const duck::Expression& part) { parts.push_back(&part); };
    if (expression.GetExpressionClass() == ExpressionClass::BOUND_WINDOW) {
      for (const auto& part : expression.Cast<duck::BoundWindowExpression>().children) add(*part);
    } else if (expression.GetExpressionClass() == ExpressionClass::BOUND_AGGREGATE) {
      for (const auto& part : expression.Cast<duck::BoundAggregateExpression>().children)
        add(*part);
    } else {
      duck::ExpressionIterator::EnumerateChildren(expression, add);
    }
    return parts;
  }

  bool IsEstimate(const duck::Expression& expression) const {
    return KindOf(expression) == Kind::kEstimate;
  }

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
    if (form == ExpressionClass::BOUND_COLUMN_REF) {
      const auto& column = expression.Cast<duck::BoundColumnRefExpression>();
      return estimates_.contains(column.binding) ? Kind::kEstimate : plain;
    }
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

  duck::column_binding_set_t estimates_;
  std::map<idx_t, std::vector<bool>> ctes_;
};

}  // namespace

void RefuseEstimatedResults(duck::ClientContext&, duck::LogicalOperator& plan) {
  const std::vector<bool> columns = Tracer().Visit(plan);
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
