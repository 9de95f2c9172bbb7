// Small tools for parsed statements.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "duckdb/parser/expression/function_expression.hpp"
#include "duckdb/parser/expression/star_expression.hpp"
#include "duckdb/parser/query_node.hpp"
#include "duckdb/parser/tableref.hpp"
#include "query/duck.h"

namespace lacuna::query::postgres {

using Parsed = duck::unique_ptr<duck::ParsedExpression>;

// Each is called before the parts of its argument are visited, except `after`.
struct Visitor {
  std::function<void(duck::QueryNode&)> node = [](duck::QueryNode&) {};
  std::function<void(duck::TableRef&)> table = [](duck::TableRef&) {};
  std::function<void(Parsed&)> before = [](Parsed&) {};
  std::function<void(Parsed&)> after = [](Parsed&) {};

  // Reaches every query, table and expression at any depth, in the order in which PostgreSQL does.
  void Visit(duck::QueryNode& query) const;
  void Visit(duck::TableRef& from) const;
  void Visit(Parsed& expression) const;
};

// Null unless it is a call of that function.
duck::FunctionExpression* AsCall(duck::ParsedExpression& expression, std::string_view name);
// The array of `x = ANY(array)`, or null for any other expression.
Parsed* ArrayOfAny(duck::ParsedExpression& expression);
// Null unless it is quoted text, or a parameter's.
duck::Value* UntypedValue(duck::ParsedExpression& expression);
// Makes `x = '1'` of each `x = ANY(text)`, which can't be bound before its text has a type.
void SimplifyUntypedAny(duck::QueryNode& query);
// Whether the parser has added it to a select list for the ORDER BY of ARRAY(SELECT ...).
bool IsKeyOfArray(const duck::ParsedExpression& item);
bool HasStar(const duck::ParsedExpression& expression);
// Null unless it is `*` or `t.*`, with none of Lacuna's additions.
const duck::StarExpression* AsPlainStar(const duck::ParsedExpression& expression);

template <typename... Parts>
duck::vector<Parsed> ListOf(Parts... parts) {
  duck::vector<Parsed> list;
  (list.push_back(std::move(parts)), ...);
  return list;
}

Parsed Literal(duck::Value value);
// (SELECT items FROM from) AS alias
duck::unique_ptr<duck::TableRef> Selected(duck::vector<Parsed> items,
                                          duck::unique_ptr<duck::TableRef> from,
                                          const std::string& alias);
// Keeps the alias of what it replaces.
void Replace(Parsed& place, Parsed replacement);
// The keyword, name or number in `sql` at which `expression` starts, in lower case, or else the
// one character there.
std::string WordAt(std::string_view sql, const duck::ParsedExpression& expression);

// The type that the gateway writes for NUMERIC without a scale.
duck::LogicalType BareNumeric();

}  // namespace lacuna::query::postgres
