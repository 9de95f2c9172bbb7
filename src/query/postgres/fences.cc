#include "query/postgres/fences.h"

#include <utility>

#include "duckdb/catalog/catalog.hpp"
#include "duckdb/parser/expression/star_expression.hpp"
#include "duckdb/parser/expression/subquery_expression.hpp"
#include "duckdb/parser/query_node/select_node.hpp"
#include "duckdb/parser/tableref/subqueryref.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/logical_operator_visitor.hpp"
#include "query/definition.h"
#include "query/postgres/syntax.h"

namespace lacuna::query::postgres {
namespace {

// Both give their argument. One stands around a value, and the other in a filter above rows.
constexpr const char* kValueFence = "__definition_value";
constexpr const char* kRowsFence = "__definition_rows";

Parsed CallOf(const char* fence, Parsed argument) {
  return duck::make_uniq<duck::FunctionExpression>(fence, ListOf(std::move(argument)));
}

bool IsCallOf(const char* fence, const duck::Expression& expression) {
  return expression.GetExpressionClass() == duck::ExpressionClass::BOUND_FUNCTION &&
         expression.Cast<duck::BoundFunctionExpression>().function.name == fence;
}

// Returns whether any of it comes from a definition's text. What the binder has made up stands
// nowhere, and counts as the definition's too.
bool Mark(duck::Expression& expression) {
  bool written = IsOfDefinition(expression);
  duck::ExpressionIterator::EnumerateChildren(
      expression, [&](duck::Expression& part) { written = Mark(part) || written; });
  if ((written || !expression.GetQueryLocation().IsValid()) && !IsOfDefinition(expression))
    expression.SetQueryLocation(kDefinitionLocations);
  return written;
}

void RemoveValueFences(ExpressionPtr& place) {
  duck::ExpressionIterator::EnumerateChildren(*place, RemoveValueFences);
  if (!IsCallOf(kValueFence, *place)) return;
  ExpressionPtr body = std::move(place->Cast<duck::BoundFunctionExpression>().children[0]);
  Mark(*body);
  body->SetAlias(place->GetAlias());
  place = std::move(body);
}

void Remove(duck::unique_ptr<duck::LogicalOperator>& step, bool inside) {
  if (step->type == duck::LogicalOperatorType::LOGICAL_FILTER && step->expressions.size() == 1 &&
      IsCallOf(kRowsFence, *step->expressions[0])) {
    step = std::move(step->children[0]);
    Remove(step, true);
    return;
  }
  duck::LogicalOperatorVisitor::EnumerateExpressions(*step, [inside](ExpressionPtr* expression) {
    RemoveValueFences(*expression);
    if (inside) Mark(**expression);
  });
  for (auto& child : step->children) Remove(child, inside);
}

}  // namespace

void RegisterFences(duck::ExtensionLoader& loader) {
  const auto bind = [](duck::ClientContext&, duck::ScalarFunction& function,
                       duck::vector<ExpressionPtr>& arguments) {
    function.return_type = function.arguments[0] = arguments[0]->return_type;
    return duck::unique_ptr<duck::FunctionData>();
  };
  for (const char* name : {kValueFence, kRowsFence}) {
    duck::ScalarFunction fence(name, {duck::LogicalType::ANY}, duck::LogicalType::ANY,
                               duck::ScalarFunction::NopFunction, bind);
    fence.null_handling = duck::FunctionNullHandling::SPECIAL_HANDLING;
    loader.RegisterFunction(std::move(fence));
  }
}

void Fence(duck::unique_ptr<duck::QueryNode>& body) {
  auto inner = duck::make_uniq<duck::SelectStatement>();
  inner->node = std::move(body);
  auto outer = duck::make_uniq<duck::SelectNode>();
  outer->select_list.push_back(duck::make_uniq<duck::StarExpression>());
  outer->from_table = duck::make_uniq<duck::SubqueryRef>(std::move(inner));
  outer->where_clause = CallOf(kRowsFence, Literal(duck::Value::BOOLEAN(true)));
  body = std::move(outer);
}

void Fence(duck::ClientContext& context, Parsed& body) {
  // The planner moves these out of the expression.
  const auto fence_subquery = [](Parsed& part) {
    if (part->GetExpressionClass() == duck::ExpressionClass::SUBQUERY)
      Fence(part->Cast<duck::SubqueryExpression>().subquery->node);
  };
  Visitor{.after = fence_subquery}.Visit(body);
  // A literal would lose its freedom of type, and an aggregate could no longer be used with OVER.
  // Neither is anything that plan.h would change.
  const duck::ExpressionClass kind = body->GetExpressionClass();
  if (kind == duck::ExpressionClass::CONSTANT || kind == duck::ExpressionClass::COLUMN_REF) return;
  if (kind == duck::ExpressionClass::FUNCTION) {
    const duck::EntryLookupInfo name(duck::CatalogType::SCALAR_FUNCTION_ENTRY,
                                     body->Cast<duck::FunctionExpression>().function_name);
    const auto function = duck::Catalog::GetSystemCatalog(context).GetEntry(
        context, DEFAULT_SCHEMA, name, duck::OnEntryNotFound::RETURN_NULL);
    if (!function || function->type != duck::CatalogType::SCALAR_FUNCTION_ENTRY) return;
  }
  body = CallOf(kValueFence, std::move(body));
}

void RemoveFences(duck::unique_ptr<duck::LogicalOperator>& plan) { Remove(plan, false); }

bool IsOfDefinition(const duck::Expression& expression) {
  const duck::optional_idx location = expression.GetQueryLocation();
  return location.IsValid() && PlaceOf(location.GetIndex()) >= kDefinitionLocations;
}

}  // namespace lacuna::query::postgres
