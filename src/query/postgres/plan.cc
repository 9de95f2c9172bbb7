#include "query/postgres/plan.h"

#include <functional>
#include <utility>

#include "duckdb/planner/expression/bound_cast_expression.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "duckdb/planner/expression/bound_window_expression.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/logical_operator_visitor.hpp"
#include "duckdb/planner/operator/logical_set_operation.hpp"
#include "query/postgres/casts.h"
#include "query/postgres/fences.h"
#include "query/postgres/numeric.h"
#include "query/types/cast_variants.h"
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

BoundCastExpression* AsCast(duck::Expression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_CAST) return nullptr;
  auto& cast = expression.Cast<BoundCastExpression>();
  return cast.try_cast ? nullptr : &cast;
}

// Whether PostgreSQL would widen `target` where the engine cuts `source` down to it.
bool Loses(const LogicalType& source, const LogicalType& target) {
  if (source.id() == LogicalTypeId::LIST && target.id() == LogicalTypeId::LIST)
    return Loses(duck::ListType::GetChildType(source), duck::ListType::GetChildType(target));
  if (target == LogicalType::DATE) return source != target && source.IsTemporal();
  if (target == LogicalType::TIMESTAMP) return source == LogicalType::TIMESTAMP_TZ;
  if (target == LogicalType::FLOAT) return source == LogicalType::DOUBLE;
  return target.IsNumeric() && !target.IsFloating() &&
         (source.IsFloating() || ScaleOf(source) > ScaleOf(target));
}

// lag(x, 1, 0.5) has the type of both in PostgreSQL, and that of x in the engine.
void CheckDefault(duck::BoundWindowExpression& window) {
  const BoundCastExpression* cast = window.default_expr ? AsCast(*window.default_expr) : nullptr;
  if (cast != nullptr && Loses(cast->child->return_type, cast->return_type))
    throw duck::NotImplementedException("give lag or lead a default of its column's type");
}

// The engine gives each step of a recursion the types of its start. MendCast sees to a DECIMAL.
void CheckRecursion(duck::LogicalOperator& step) {
  if (step.type != duck::LogicalOperatorType::LOGICAL_RECURSIVE_CTE) return;
  for (const ExpressionPtr& column : step.children[1]->expressions) {
    const BoundCastExpression* cast = AsCast(*column);
    if (cast == nullptr || IsOfDefinition(*cast) ||
        cast->return_type.id() == LogicalTypeId::DECIMAL ||
        !(cast->GetQueryLocation() == cast->child->GetQueryLocation()) ||
        !Loses(cast->child->return_type, cast->return_type)) {
      continue;
    }
    throw duck::NotImplementedException(
        "this recursion would cut each %s to the %s that it starts with; cast its start",
        cast->child->return_type.ToString(), cast->return_type.ToString());
  }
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

// The engine adds untyped text to a NUMERIC key as a float, which moves the frame's edge.
void NoteOffsetOfRange(duck::Expression& end, std::map<duck::idx_t, LogicalType>& types) {
  if (end.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) return;
  const auto& parts = end.Cast<duck::BoundFunctionExpression>().children;
  if (parts.size() != 2) return;
  const BoundCastExpression* key = AsCast(*parts[0]);
  const BoundCastExpression* offset = AsCast(*parts[1]);
  if (key != nullptr && offset != nullptr && IsNumeric(key->child->return_type) &&
      IsUntyped(*offset->child) && offset->child->GetQueryLocation().IsValid()) {
    types[offset->child->GetQueryLocation().GetIndex()] = key->child->return_type;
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
    const CastVariant variant = VariantOf(cast);
    place = PlainCast(context, CastAs(context, std::move(cast.child), type), type);
    BoundCastExpression* respelled = AsCast(*place);
    if (respelled != nullptr && variant != CastVariant::kPlain)
      SetVariant(context, *respelled, variant);
  }
}

}  // namespace

void VisitExpressions(duck::LogicalOperator& plan, const Visit& visit) {
  VisitOperators(plan, [&](duck::LogicalOperator& step) {
    duck::LogicalOperatorVisitor::EnumerateExpressions(
        step, [&](ExpressionPtr* expression) { VisitParts(*expression, visit); });
  });
}

std::map<duck::idx_t, LogicalType> TypesOfUntyped(duck::LogicalOperator& plan) {
  std::map<duck::idx_t, LogicalType> types;
  VisitExpressions(plan, [&](ExpressionPtr& expression) {
    const BoundCastExpression* cast = AsCast(*expression);
    if (cast != nullptr && IsUntyped(*cast->child) && cast->child->GetQueryLocation().IsValid())
      types.emplace(cast->child->GetQueryLocation().GetIndex(), cast->return_type);
    if (expression->GetExpressionClass() != ExpressionClass::BOUND_WINDOW) return;
    auto& window = expression->Cast<duck::BoundWindowExpression>();
    for (ExpressionPtr* end : {&window.start_expr, &window.end_expr}) {
      if (*end) VisitParts(*end, [&](ExpressionPtr& part) { NoteOffsetOfRange(*part, types); });
    }
  });
  return types;
}

void MendCasts(duck::ClientContext& context, duck::LogicalOperator& plan) {
  VisitOperators(plan, [&](duck::LogicalOperator& step) {
    CheckBranches(step);
    CheckRecursion(step);
  });
  VisitExpressions(plan, [&](ExpressionPtr& expression) {
    if (expression->return_type.id() == LogicalTypeId::TIME_TZ) {
      throw duck::NotImplementedException(
          "TIME WITH TIME ZONE would lose its offset; use TIME, localtime or TIMESTAMPTZ");
    }
    if (expression->GetExpressionClass() == ExpressionClass::BOUND_WINDOW) {
      CheckDefault(expression->Cast<duck::BoundWindowExpression>());
    } else if (BoundCastExpression* cast = AsCast(*expression)) {
      MendCast(context, *cast, expression);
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
