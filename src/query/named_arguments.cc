#include "query/named_arguments.h"

#include <algorithm>
#include <map>
#include <string>

#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/aggregate_function_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/parser/expression/function_expression.hpp"
#include "duckdb/parser/expression/window_expression.hpp"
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

// Null for what reads the names: a macro, json_serialize_sql, or a function of any arguments, such
// as struct_pack.
const duck::FunctionEntry* Positional(duck::ClientContext& context, const std::string& name) {
  const auto transaction = duck::CatalogTransaction::GetSystemTransaction(*context.db);
  auto entry = duck::Catalog::GetSystemCatalog(*context.db)
                   .GetSchema(transaction, DEFAULT_SCHEMA)
                   .GetEntry(transaction, duck::CatalogType::SCALAR_FUNCTION_ENTRY, name);
  if (!entry || name.starts_with("json_serialize_")) return nullptr;
  if (entry->type == duck::CatalogType::AGGREGATE_FUNCTION_ENTRY)
    return &entry->Cast<duck::AggregateFunctionCatalogEntry>();
  if (entry->type != duck::CatalogType::SCALAR_FUNCTION_ENTRY) return nullptr;
  const auto& scalar = entry->Cast<duck::ScalarFunctionCatalogEntry>();
  const auto takes_any = [](const duck::ScalarFunction& one) { return one.HasVarArgs(); };
  return std::ranges::any_of(scalar.functions.functions, takes_any) ? nullptr : &scalar;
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
                const std::string& name, const duck::vector<Parsed>& arguments, size_t first) {
  if (std::ranges::none_of(arguments, [](const Parsed& one) { return one->HasAlias(); })) return;
  const duck::FunctionEntry* function = Positional(context, name);
  if (function == nullptr) return;
  size_t unknown = 0;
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
    // One name that the function doesn't have can only mean the place that is left.
    if (!is_in_place && (is_known || ++unknown > 1)) Refuse(call, name);
  }
}

bool IsNamed(const Parsed& argument, const char* name) {
  return argument && duck::StringUtil::CIEquals(argument->GetAlias(), name);
}

}  // namespace

void CheckNamedArguments(duck::ClientContext& context, duck::QueryNode& query) {
  const auto check = [&](const Parsed& part) {
    if (part->GetExpressionClass() == duck::ExpressionClass::FUNCTION) {
      const auto& call = part->Cast<duck::FunctionExpression>();
      const bool is_method =  // As in price.round(2).
          !call.schema.empty() && call.schema != DEFAULT_SCHEMA && call.schema != "pg_catalog";
      CheckOrder(context, call, call.function_name, call.children, is_method ? 1 : 0);
    } else if (part->GetExpressionClass() == duck::ExpressionClass::WINDOW) {
      const auto& call = part->Cast<duck::WindowExpression>();
      CheckOrder(context, call, call.function_name, call.children, 0);
      if (IsNamed(call.offset_expr, "default") || IsNamed(call.default_expr, "offset"))
        Refuse(call, call.function_name);
    }
  };
  postgres::Visitor{.before = check}.Visit(query);
}

}  // namespace lacuna::query
