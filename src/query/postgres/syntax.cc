#include "query/postgres/syntax.h"

#include <algorithm>
#include <cctype>
#include <utility>

#include "base/text.h"
#include "duckdb/parser/expression/comparison_expression.hpp"
#include "duckdb/parser/expression/constant_expression.hpp"
#include "duckdb/parser/expression/subquery_expression.hpp"
#include "duckdb/parser/parsed_expression_iterator.hpp"
#include "duckdb/parser/query_node/list.hpp"
#include "duckdb/parser/tableref/list.hpp"
#include "duckdb/parser/tableref/showref.hpp"

namespace lacuna::query::postgres {

using duck::ExpressionClass;
using duck::QueryNodeType;
using duck::TableReferenceType;
using Walk = duck::ParsedExpressionIterator;

void Visitor::Visit(duck::QueryNode& query) const {
  node(query);
  if (query.type == QueryNodeType::SELECT_NODE) {
    auto& select = query.Cast<duck::SelectNode>();
    Visit(*select.from_table);
    for (Parsed& item : select.select_list) Visit(item);
    for (Parsed* clause : {&select.where_clause, &select.having, &select.qualify}) {
      if (*clause) Visit(*clause);
    }
    for (Parsed& key : select.groups.group_expressions) Visit(key);
  } else if (query.type == QueryNodeType::SET_OPERATION_NODE) {
    Visit(*query.Cast<duck::SetOperationNode>().left);
    Visit(*query.Cast<duck::SetOperationNode>().right);
  } else if (query.type == QueryNodeType::RECURSIVE_CTE_NODE) {
    Visit(*query.Cast<duck::RecursiveCTENode>().left);
    Visit(*query.Cast<duck::RecursiveCTENode>().right);
  } else {
    Visit(*query.Cast<duck::CTENode>().query);
    Visit(*query.Cast<duck::CTENode>().child);
  }
  Walk::EnumerateQueryNodeModifiers(query, [this](Parsed& child) { Visit(child); });
  for (auto& [name, cte] : query.cte_map.map) Visit(*cte->query->node);
}

void Visitor::Visit(duck::TableRef& from) const {
  table(from);
  if (from.type == TableReferenceType::JOIN) {
    auto& join = from.Cast<duck::JoinRef>();
    Visit(*join.left);
    Visit(*join.right);
    if (join.condition) Visit(join.condition);
  } else if (from.type == TableReferenceType::SUBQUERY) {
    Visit(*from.Cast<duck::SubqueryRef>().subquery->node);
  } else if (from.type == TableReferenceType::SHOW_REF) {
    if (const auto& described = from.Cast<duck::ShowRef>().query) Visit(*described);
  } else if (from.type == TableReferenceType::PIVOT) {
    auto& pivot = from.Cast<duck::PivotRef>();
    Visit(*pivot.source);
    for (Parsed& aggregate : pivot.aggregates) Visit(aggregate);
    for (duck::PivotColumn& column : pivot.pivots) {
      for (Parsed& key : column.pivot_expressions) Visit(key);
      for (duck::PivotColumnEntry& entry : column.entries) {
        if (entry.expr && !pivot.unpivot_names.empty()) Visit(entry.expr);
      }
    }
  } else if (from.type == TableReferenceType::TABLE_FUNCTION) {
    Walk::EnumerateChildren(*from.Cast<duck::TableFunctionRef>().function,
                            [this](Parsed& child) { Visit(child); });
  } else {
    Walk::EnumerateTableRefChildren(from, [this](Parsed& child) { Visit(child); });
  }
}

void Visitor::Visit(Parsed& expression) const {
  before(expression);
  Walk::EnumerateChildren(*expression, [this](Parsed& child) { Visit(child); });
  if (expression->GetExpressionClass() == ExpressionClass::SUBQUERY)
    Visit(*expression->Cast<duck::SubqueryExpression>().subquery->node);
  after(expression);
}

duck::FunctionExpression* AsCall(duck::ParsedExpression& expression, std::string_view name) {
  if (expression.GetExpressionClass() != ExpressionClass::FUNCTION) return nullptr;
  auto& call = expression.Cast<duck::FunctionExpression>();
  return call.function_name == name ? &call : nullptr;
}

// The parser makes `x = ANY(SELECT unnest(array))` of it, with a call that stands nowhere.
Parsed* ArrayOfAny(duck::ParsedExpression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::SUBQUERY) return nullptr;
  auto& subquery = expression.Cast<duck::SubqueryExpression>();
  if (!subquery.child || subquery.subquery->node->type != QueryNodeType::SELECT_NODE)
    return nullptr;
  auto* call = AsCall(*subquery.subquery->node->Cast<duck::SelectNode>().select_list[0], "unnest");
  return call != nullptr && !call->GetQueryLocation().IsValid() ? &call->children[0] : nullptr;
}

duck::Value* UntypedValue(duck::ParsedExpression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::CONSTANT) return nullptr;
  duck::Value& value = expression.Cast<duck::ConstantExpression>().value;
  return value.type() == duck::LogicalType::VARCHAR ? &value : nullptr;
}

void SimplifyUntypedAny(duck::QueryNode& query) {
  const auto simplify = [](Parsed& place) {
    Parsed* array = ArrayOfAny(*place);
    if (array == nullptr || UntypedValue(**array) == nullptr ||
        !(*array)->GetQueryLocation().IsValid()) {
      return;
    }
    auto& any = place->Cast<duck::SubqueryExpression>();
    *UntypedValue(**array) = duck::Value("1");
    Replace(place, duck::make_uniq<duck::ComparisonExpression>(
                       any.comparison_type, std::move(any.child), std::move(*array)));
  };
  Visitor{.after = simplify}.Visit(query);
}

bool IsKeyOfArray(const duck::ParsedExpression& item) {
  return item.GetAlias().starts_with("__array_internal_idx_");
}

bool HasStar(const duck::ParsedExpression& expression) {
  bool found = false;
  duck::ParsedExpressionIterator::VisitExpressionClass(
      expression, ExpressionClass::STAR, [&](const duck::ParsedExpression&) { found = true; });
  return found;
}

const duck::StarExpression* AsPlainStar(const duck::ParsedExpression& expression) {
  if (!duck::StarExpression::IsStar(expression)) return nullptr;
  const auto& star = expression.Cast<duck::StarExpression>();
  const bool is_plain = !star.expr && star.exclude_list.empty() && star.replace_list.empty() &&
                        star.rename_list.empty();
  return is_plain ? &star : nullptr;
}

Parsed Literal(duck::Value value) {
  return duck::make_uniq<duck::ConstantExpression>(std::move(value));
}

duck::unique_ptr<duck::TableRef> Selected(duck::vector<Parsed> items,
                                          duck::unique_ptr<duck::TableRef> from,
                                          const std::string& alias) {
  auto select = duck::make_uniq<duck::SelectNode>();
  select->select_list = std::move(items);
  select->from_table = std::move(from);
  auto statement = duck::make_uniq<duck::SelectStatement>();
  statement->node = std::move(select);
  return duck::make_uniq<duck::SubqueryRef>(std::move(statement), alias);
}

void Replace(Parsed& place, Parsed replacement) {
  replacement->SetAlias(place->GetAlias());
  place = std::move(replacement);
}

std::string WordAt(std::string_view sql, const duck::ParsedExpression& expression) {
  const duck::optional_idx start = expression.GetQueryLocation();
  if (!start.IsValid() || start.GetIndex() >= sql.size()) return "";
  sql.remove_prefix(start.GetIndex());
  const auto end = std::ranges::find_if(sql, [](char c) {
    return std::isalnum(static_cast<uint8_t>(c)) == 0 && c != '_' && c != '.';
  });
  return ToLower(sql.substr(0, std::max<size_t>(end - sql.begin(), 1)));
}

duck::LogicalType BareNumeric() { return duck::LogicalType::USER("pg_numeric"); }

}  // namespace lacuna::query::postgres
