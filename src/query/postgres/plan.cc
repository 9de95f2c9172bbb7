#include "query/postgres/plan.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <set>
#include <utility>
#include <vector>

#include "duckdb/planner/expression/bound_cast_expression.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "duckdb/planner/expression/bound_window_expression.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/logical_operator_visitor.hpp"
#include "duckdb/planner/operator/logical_comparison_join.hpp"
#include "duckdb/planner/operator/logical_set_operation.hpp"
#include "query/postgres/casts.h"
#include "query/postgres/fences.h"
#include "query/postgres/numeric.h"
#include "query/types/expressions.h"

namespace lacuna::query::postgres {
namespace {

using duck::BoundCastExpression;
using duck::ExpressionClass;
using duck::LogicalType;
using duck::LogicalTypeId;
using Visit = std::function<void(ExpressionPtr&)>;

void VisitParts(ExpressionPtr& expression, const Visit& visit) {
  duck::ExpressionIterator::EnumerateChildren(
      *expression, [&](ExpressionPtr& part) { VisitParts(part, visit); });
  if (!IsOfDefinition(*expression)) visit(expression);
}

void VisitOperators(duck::LogicalOperator& plan,
                    const std::function<void(duck::LogicalOperator&)>& visit) {
  for (auto& child : plan.children) VisitOperators(*child, visit);
  visit(plan);
}

// Each of the statement's own expressions, after its parts.
void VisitExpressions(duck::LogicalOperator& plan, const Visit& visit) {
  VisitOperators(plan, [&](duck::LogicalOperator& step) {
    duck::LogicalOperatorVisitor::EnumerateExpressions(
        step, [&](ExpressionPtr* expression) { VisitParts(*expression, visit); });
  });
}

BoundCastExpression* AsCast(duck::Expression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_CAST) return nullptr;
  auto& cast = expression.Cast<BoundCastExpression>();
  return cast.try_cast ? nullptr : &cast;
}

// A REAL that meets an exact number is widened, so that 0.1::REAL is not 0.1.
void CompareAsDoubles(duck::ClientContext& context, const std::vector<ExpressionPtr*>& sides) {
  const auto is_narrowed = [](ExpressionPtr* side) {
    const BoundCastExpression* cast = AsCast(**side);
    return cast != nullptr && cast->return_type == LogicalType::FLOAT &&
           (IsInteger(cast->child->return_type) || IsNumeric(cast->child->return_type));
  };
  if (std::ranges::none_of(sides, is_narrowed)) return;
  for (ExpressionPtr* side : sides) {
    *side = PlainCast(context, std::move(is_narrowed(side) ? AsCast(**side)->child : *side),
                      LogicalType::DOUBLE);
  }
}

// lag(x, 1, 0.5) has the type of both in PostgreSQL, and that of x in the engine.
void CheckDefault(duck::BoundWindowExpression& window) {
  const BoundCastExpression* cast = window.default_expr ? AsCast(*window.default_expr) : nullptr;
  if (cast == nullptr || !cast->return_type.IsNumeric() || cast->return_type.IsFloating()) return;
  const LogicalType& source = cast->child->return_type;
  if (source.IsFloating() || ScaleOf(source) > ScaleOf(cast->return_type))
    throw duck::NotImplementedException("give lag or lead a default of its column's type");
}

// The engine makes text of a column that meets untyped text in a UNION. A cast that it adds stands
// in the SQL where its operand does.
void CheckBranches(duck::LogicalOperator& step) {
  if (dynamic_cast<duck::LogicalSetOperation*>(&step) == nullptr) return;
  for (const auto& branch : step.children) {
    for (const ExpressionPtr& column : branch->expressions) {
      const BoundCastExpression* cast = AsCast(*column);
      if (cast == nullptr || cast->return_type != LogicalType::VARCHAR || IsOfDefinition(*cast) ||
          !(cast->GetQueryLocation() == cast->child->GetQueryLocation())) {
        continue;
      }
      const LogicalTypeId source = cast->child->return_type.id();
      if (source == LogicalTypeId::VARCHAR || source == LogicalTypeId::SQLNULL ||
          source == LogicalTypeId::ENUM) {
        continue;
      }
      throw duck::NotImplementedException("a set operation mixes text with %s; cast one of them",
                                          cast->child->return_type.ToString());
    }
  }
}

void MendCast(duck::ClientContext& context, BoundCastExpression& cast, ExpressionPtr& place) {
  const LogicalType type = cast.return_type;
  if (type.id() == LogicalTypeId::DECIMAL &&
      (IsUntyped(*cast.child) || ScaleOf(cast.child->return_type) > ScaleOf(type))) {
    duck::vector<ExpressionPtr> arguments;
    arguments.push_back(std::move(cast.child));
    arguments.push_back(Constant(duck::Value(type)));
    arguments.push_back(Constant(duck::Value::BOOLEAN(false)));
    place = PlainCast(context, Call(context, "__pg_numeric", std::move(arguments)), type);
  } else if (IsUntyped(*cast.child)) {
    place = PlainCast(context, CastAs(context, std::move(cast.child), type), type);
  }
}

bool IsFinite(const duck::Value& number) {
  return number.IsNull() || std::isfinite(number.GetValue<double>());
}

// Stands in for the callback of a function of floats.
struct Checked {
  duck::scalar_function_t run;

  template <typename Float>
  static void Check(duck::DataChunk& rows, duck::Vector& result) {
    duck::UnifiedVectorFormat values;
    result.ToUnifiedFormat(rows.size(), values);
    for (duck::idx_t row = 0; row < rows.size(); ++row) {
      const duck::idx_t index = values.sel->get_index(row);
      if (values.validity.RowIsValid(index) &&
          !std::isfinite(duck::UnifiedVectorFormat::GetData<Float>(values)[index]) &&
          std::ranges::all_of(ValuesAt(rows, row), IsFinite)) {
        throw duck::OutOfRangeException("value out of range: the result would be %s",
                                        result.GetValue(row).ToString());
      }
    }
  }

  void operator()(duck::DataChunk& rows, duck::ExpressionState& state, duck::Vector& result) const {
    run(rows, state, result);
    (result.GetType() == LogicalType::FLOAT ? Check<float> : Check<double>)(rows, result);
  }
};

}  // namespace

std::map<duck::idx_t, LogicalType> TypesOfUntyped(duck::LogicalOperator& plan) {
  std::map<duck::idx_t, LogicalType> types;
  VisitExpressions(plan, [&](ExpressionPtr& expression) {
    const BoundCastExpression* cast = AsCast(*expression);
    if (cast != nullptr && IsUntyped(*cast->child) && cast->child->GetQueryLocation().IsValid())
      types.emplace(cast->child->GetQueryLocation().GetIndex(), cast->return_type);
  });
  return types;
}

void MendCasts(duck::ClientContext& context, duck::LogicalOperator& plan) {
  VisitOperators(plan, [&](duck::LogicalOperator& step) {
    CheckBranches(step);
    auto* join = dynamic_cast<duck::LogicalComparisonJoin*>(&step);
    if (join == nullptr) return;
    for (duck::JoinCondition& condition : join->conditions) {
      if (!IsOfDefinition(*condition.left) && !IsOfDefinition(*condition.right))
        CompareAsDoubles(context, {&condition.left, &condition.right});
    }
  });
  VisitExpressions(plan, [&](ExpressionPtr& expression) {
    std::vector<ExpressionPtr*> parts;
    duck::ExpressionIterator::EnumerateChildren(
        *expression, [&](ExpressionPtr& part) { parts.push_back(&part); });
    if (expression->return_type.id() == LogicalTypeId::TIME_TZ) {
      throw duck::NotImplementedException(
          "TIME WITH TIME ZONE would lose its offset; use TIME, localtime or TIMESTAMPTZ");
    }
    const ExpressionClass kind = expression->GetExpressionClass();
    // PostgreSQL makes = of an IN with one item, and gives a longer list the column's type.
    const bool is_short_in =
        parts.size() == 2 &&
        (expression->GetExpressionType() == duck::ExpressionType::COMPARE_IN ||
         expression->GetExpressionType() == duck::ExpressionType::COMPARE_NOT_IN);
    if (kind == ExpressionClass::BOUND_COMPARISON || kind == ExpressionClass::BOUND_BETWEEN ||
        is_short_in) {
      CompareAsDoubles(context, parts);
    } else if (kind == ExpressionClass::BOUND_WINDOW) {
      CheckDefault(expression->Cast<duck::BoundWindowExpression>());
    } else if (BoundCastExpression* cast = AsCast(*expression)) {
      MendCast(context, *cast, expression);
    }
  });
}

void CheckFloats(duck::ClientContext&, duck::LogicalOperator& plan) {
  static const std::set<std::string> kMayFail = {
      "+",     "-",   "*",     "/",       "__pg_checked/", "^",     "pow",
      "power", "exp", "acosh", "degrees", "gamma",         "lgamma"};
  VisitExpressions(plan, [](ExpressionPtr& expression) {
    if (expression->GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) return;
    duck::ScalarFunction& function = expression->Cast<duck::BoundFunctionExpression>().function;
    if (expression->return_type.IsFloating() && kMayFail.contains(function.name) &&
        function.function.target<Checked>() == nullptr) {
      function.function = Checked{std::move(function.function)};
    }
  });
}

void MendDifferences(duck::ClientContext& context, duck::LogicalOperator& plan) {
  if (context.GetClientProperties().time_zone == "UTC") return;
  VisitExpressions(plan, [&](ExpressionPtr& expression) {
    if (expression->GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) return;
    auto& call = expression->Cast<duck::BoundFunctionExpression>();
    if (call.function.name != "-" || call.children.size() != 2 ||
        call.children[1]->return_type != LogicalType::TIMESTAMP_TZ ||
        call.return_type != LogicalType::INTERVAL) {
      return;
    }
    for (ExpressionPtr& instant : call.children)
      instant = Call(context, "timezone", Constant(duck::Value("UTC")), std::move(instant));
    expression = Call(context, "-", std::move(call.children));
  });
}

}  // namespace lacuna::query::postgres
