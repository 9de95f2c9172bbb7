#include "query/types/expressions.h"

#include "duckdb/catalog/catalog_entry/aggregate_function_catalog_entry.hpp"
#include "duckdb/execution/expression_executor.hpp"
#include "duckdb/function/function_binder.hpp"
#include "duckdb/planner/expression/bound_aggregate_expression.hpp"
#include "duckdb/planner/expression/bound_conjunction_expression.hpp"
#include "duckdb/planner/expression/bound_constant_expression.hpp"
#include "duckdb/planner/expression/bound_operator_expression.hpp"
#include "duckdb/planner/expression/bound_reference_expression.hpp"
#include "duckdb/planner/expression_iterator.hpp"

namespace lacuna::query {
namespace {

ExpressionPtr Conjunction(duck::ExpressionType type, duck::vector<ExpressionPtr> parts) {
  if (parts.empty()) {
    return Constant(duck::Value::BOOLEAN(type == duck::ExpressionType::CONJUNCTION_AND));
  }
  if (parts.size() == 1) return std::move(parts[0]);
  auto conjunction = duck::make_uniq<duck::BoundConjunctionExpression>(type);
  conjunction->children = std::move(parts);
  return conjunction;
}

}  // namespace

ExpressionPtr Constant(duck::Value value) {
  return duck::make_uniq<duck::BoundConstantExpression>(std::move(value));
}

ExpressionPtr Reference(const duck::LogicalType& type, size_t index) {
  return duck::make_uniq<duck::BoundReferenceExpression>(type, index);
}

ExpressionPtr Call(duck::ClientContext& context, const std::string& function, ExpressionPtr first,
                   ExpressionPtr second) {
  duck::vector<ExpressionPtr> arguments;
  arguments.push_back(std::move(first));
  if (second) arguments.push_back(std::move(second));
  return Call(context, function, std::move(arguments));
}

ExpressionPtr Call(duck::ClientContext& context, const std::string& function,
                   duck::vector<ExpressionPtr> arguments) {
  duck::ErrorData error;
  auto call = duck::FunctionBinder(context).BindScalarFunction(DEFAULT_SCHEMA, function,
                                                               std::move(arguments), error);
  if (!call) error.Throw();
  return call;
}

duck::unique_ptr<duck::BoundAggregateExpression> Aggregate(duck::ClientContext& context,
                                                           const std::string& function,
                                                           duck::vector<ExpressionPtr> arguments) {
  auto& entry = duck::Catalog::GetEntry<duck::AggregateFunctionCatalogEntry>(
      context, SYSTEM_CATALOG, DEFAULT_SCHEMA, function);
  duck::FunctionBinder binder(context);
  duck::ErrorData error;
  const auto found = binder.BindFunction(entry.name, entry.functions, arguments, error);
  if (!found.IsValid()) error.Throw();
  return binder.BindAggregateFunction(entry.functions.GetFunctionByOffset(found.GetIndex()),
                                      std::move(arguments));
}

ExpressionPtr IsIn(ExpressionPtr value, const duck::vector<duck::Value>& list) {
  auto in = duck::make_uniq<duck::BoundOperatorExpression>(duck::ExpressionType::COMPARE_IN,
                                                           duck::LogicalType::BOOLEAN);
  in->children.push_back(std::move(value));
  for (const duck::Value& item : list) in->children.push_back(Constant(item));
  return in;
}

ExpressionPtr IsNotNull(ExpressionPtr value) {
  auto test = duck::make_uniq<duck::BoundOperatorExpression>(
      duck::ExpressionType::OPERATOR_IS_NOT_NULL, duck::LogicalType::BOOLEAN);
  test->children.push_back(std::move(value));
  return test;
}

ExpressionPtr AllOf(duck::vector<ExpressionPtr> parts) {
  return Conjunction(duck::ExpressionType::CONJUNCTION_AND, std::move(parts));
}

ExpressionPtr AnyOf(duck::vector<ExpressionPtr> parts) {
  return Conjunction(duck::ExpressionType::CONJUNCTION_OR, std::move(parts));
}

std::vector<duck::Value> ValuesAt(const duck::DataChunk& rows, size_t row) {
  std::vector<duck::Value> values;
  values.reserve(rows.ColumnCount());
  for (size_t i = 0; i < rows.ColumnCount(); ++i) values.push_back(rows.GetValue(i, row));
  return values;
}

std::optional<duck::Value> ConstantValue(duck::ClientContext& context,
                                         const duck::Expression& expression) {
  if (expression.GetExpressionClass() == duck::ExpressionClass::BOUND_CONSTANT) {
    return expression.Cast<duck::BoundConstantExpression>().value;
  }
  duck::Value value;
  if (!expression.IsFoldable() ||
      !duck::ExpressionExecutor::TryEvaluateScalar(context, expression, value)) {
    return std::nullopt;
  }
  return value;
}

void ForEachReference(const duck::Expression& expression,
                      const std::function<void(size_t)>& visit) {
  duck::ExpressionIterator::VisitExpression<duck::BoundReferenceExpression>(
      expression, [&](const duck::BoundReferenceExpression& reference) { visit(reference.index); });
}

}  // namespace lacuna::query
