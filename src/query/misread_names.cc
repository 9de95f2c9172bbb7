#include "query/misread_names.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>

#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/aggregate_function_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/parser/expression/list.hpp"
#include "duckdb/parser/parsed_expression_iterator.hpp"
#include "duckdb/parser/query_node/select_node.hpp"
#include "query/postgres/syntax.h"

namespace lacuna::query {
namespace {

using postgres::Parsed;

[[noreturn]] void Refuse(const duck::ParsedExpression& call, const std::string& function) {
  throw duck::BinderException(
      call,
      "%s takes its arguments by position; leave out their names, and write them in its order",
      function);
}

// Null for what reads the names, as a macro does.
const duck::FunctionEntry* Positional(duck::ClientContext& context, const std::string& name) {
  static const std::set<std::string> kReaders = {
      "alias",       "json_serialize_plan", "json_serialize_sql", "row",      "struct_insert",
      "struct_pack", "struct_update",       "union_value",        "write_log"};
  const auto transaction = duck::CatalogTransaction::GetSystemTransaction(*context.db);
  auto entry = duck::Catalog::GetSystemCatalog(*context.db)
                   .GetSchema(transaction, DEFAULT_SCHEMA)
                   .GetEntry(transaction, duck::CatalogType::SCALAR_FUNCTION_ENTRY, name);
  if (!entry || entry->type == duck::CatalogType::MACRO_ENTRY || kReaders.contains(name))
    return nullptr;
  return &entry->Cast<duck::FunctionEntry>();
}

bool TakesMoreThan(const duck::FunctionEntry& function, size_t count) {
  const auto does = [count](const duck::SimpleFunction& form) {
    return form.HasVarArgs() || form.arguments.size() > count;
  };
  if (function.type == duck::CatalogType::AGGREGATE_FUNCTION_ENTRY) {
    return std::ranges::any_of(
        function.Cast<duck::AggregateFunctionCatalogEntry>().functions.functions, does);
  }
  return std::ranges::any_of(function.Cast<duck::ScalarFunctionCatalogEntry>().functions.functions,
                             does);
}

// Whether `given` is that name of a parameter, or PostgreSQL's for it.
bool Names(const std::string& given, const std::string& parameter) {
  static const std::map<std::string, std::string> kOfPostgres = {{"mday", "day"},
                                                                 {"min", "minute"},
                                                                 {"sec", "seconds"},
                                                                 {"pattern", "regex"},
                                                                 {"flags", "options"}};
  const auto other = kOfPostgres.find(duck::StringUtil::Lower(given));
  return duck::StringUtil::CIEquals(given, parameter) ||
         (other != kOfPostgres.end() && other->second == parameter);
}

// `first` is the position of the first of `arguments`.
void CheckOrder(duck::ClientContext& context, const duck::ParsedExpression& call,
                const std::string& name, duck::vector<Parsed>& arguments, size_t first) {
  if (std::ranges::none_of(arguments, [](const Parsed& one) { return one->HasAlias(); })) return;
  const duck::FunctionEntry* function = Positional(context, name);
  if (function == nullptr) return;
  // One name that the function doesn't have can only mean the place that is left, if one is.
  int unknown_left = TakesMoreThan(*function, first + arguments.size()) ? 0 : 1;
  for (size_t i = 0; i < arguments.size(); ++i) {
    if (!arguments[i]->HasAlias()) continue;
    bool is_known = false;
    bool is_in_place = false;
    for (const duck::FunctionDescription& form : function->descriptions) {
      for (size_t place = 0; place < form.parameter_names.size(); ++place) {
        if (!Names(arguments[i]->GetAlias(), form.parameter_names[place])) continue;
        is_known = true;
        is_in_place = is_in_place || place == first + i;
      }
    }
    if (!is_in_place && (is_known || --unknown_left < 0)) Refuse(call, name);
    arguments[i]->ClearAlias();
  }
}

// The parser has put it in a place of its own, whatever its name. That may be `allowed`.
void CheckName(const duck::ParsedExpression& call, const std::string& function,
               const Parsed& argument, const char* allowed = "") {
  if (!argument || !argument->HasAlias()) return;
  if (!duck::StringUtil::CIEquals(argument->GetAlias(), allowed)) Refuse(call, function);
}

void CheckWindow(duck::ClientContext& context, duck::WindowExpression& call) {
  if (call.GetExpressionType() == duck::ExpressionType::WINDOW_AGGREGATE)
    return CheckOrder(context, call, call.function_name, call.children, 0);
  const bool is_ntile = call.GetExpressionType() == duck::ExpressionType::WINDOW_NTILE;
  for (size_t i = 0; i < call.children.size(); ++i) {
    CheckName(call, call.function_name, call.children[i],
              is_ntile ? "num_buckets" : (i == 0 ? "expr" : "nth"));
  }
  CheckName(call, call.function_name, call.offset_expr, "offset");
  CheckName(call, call.function_name, call.default_expr, "default");
}

void CheckCall(duck::ClientContext& context, duck::ParsedExpression& part) {
  if (part.GetExpressionClass() == duck::ExpressionClass::FUNCTION) {
    auto& call = part.Cast<duck::FunctionExpression>();
    const bool is_method =  // As in price.round(2).
        !call.schema.empty() && call.schema != DEFAULT_SCHEMA && call.schema != "pg_catalog";
    CheckOrder(context, call, call.function_name, call.children, is_method ? 1 : 0);
  } else if (part.GetExpressionClass() == duck::ExpressionClass::WINDOW) {
    CheckWindow(context, part.Cast<duck::WindowExpression>());
  } else if (part.GetExpressionClass() == duck::ExpressionClass::CASE ||
             part.GetExpressionType() == duck::ExpressionType::OPERATOR_COALESCE) {
    // The parser makes these of `if` and `ifnull`.
    const char* name = part.GetExpressionClass() == duck::ExpressionClass::CASE ? "if" : "ifnull";
    duck::ParsedExpressionIterator::EnumerateChildren(
        part, [&](Parsed& argument) { CheckName(part, name, argument); });
  }
}

// The parser adds the keys of ARRAY(SELECT ... ORDER BY x) to the select list, where they name the
// table's columns, unless it sees that x is the item's name. That it can't see in a star.
void CheckKeysOfArray(duck::QueryNode& query) {
  if (query.type != duck::QueryNodeType::SELECT_NODE) return;
  const auto& items = query.Cast<duck::SelectNode>().select_list;
  const duck::ParsedExpression& item = *items[0];
  if (!postgres::HasStar(item)) return;
  if (item.GetExpressionClass() == duck::ExpressionClass::STAR && !item.HasAlias() &&
      item.Cast<duck::StarExpression>().replace_list.empty() &&
      item.Cast<duck::StarExpression>().rename_list.empty()) {
    return;
  }
  for (const Parsed& added : items) {
    const duck::ParsedExpression* key = added.get();
    if (key->GetExpressionClass() == duck::ExpressionClass::COLLATE)
      key = key->Cast<duck::CollateExpression>().child.get();
    if (!postgres::IsKeyOfArray(*added) ||
        key->GetExpressionClass() != duck::ExpressionClass::COLUMN_REF ||
        key->Cast<duck::ColumnRefExpression>().IsQualified()) {
      continue;
    }
    throw duck::BinderException(*key,
                                "%s may be the item of this ARRAY or a table's column; write ORDER "
                                "BY 1, or put the table's name before it",
                                key->ToString());
  }
}

}  // namespace

void CheckNames(duck::ClientContext& context, duck::QueryNode& query) {
  const postgres::Visitor visitor{.node = CheckKeysOfArray,
                                  .before = [&](const Parsed& part) { CheckCall(context, *part); }};
  visitor.Visit(query);
}

}  // namespace lacuna::query
