#include "query/postgres/names.h"

#include <cctype>
#include <map>
#include <set>

#include "base/text.h"
#include "duckdb/parser/expression/list.hpp"
#include "duckdb/parser/query_node/select_node.hpp"
#include "duckdb/parser/tableref/list.hpp"
#include "query/postgres/syntax.h"

namespace lacuna::query::postgres {
namespace {

using duck::ExpressionClass;
using duck::LogicalTypeId;

constexpr const char* kNoName = "?column?";

std::string NameOfType(const duck::LogicalType& type) {
  static const std::map<LogicalTypeId, std::string> kNames = {
      {LogicalTypeId::BOOLEAN, "bool"},
      {LogicalTypeId::SMALLINT, "int2"},
      {LogicalTypeId::INTEGER, "int4"},
      {LogicalTypeId::BIGINT, "int8"},
      {LogicalTypeId::FLOAT, "float4"},
      {LogicalTypeId::DOUBLE, "float8"},
      {LogicalTypeId::DECIMAL, "numeric"},
      {LogicalTypeId::VARCHAR, "text"},
      {LogicalTypeId::TIMESTAMP_TZ, "timestamptz"}};
  if (type.id() == LogicalTypeId::LIST) return NameOfType(duck::ListType::GetChildType(type));
  if (const auto found = kNames.find(type.id()); found != kNames.end()) return found->second;
  const std::string name = ToLower(
      type.id() == LogicalTypeId::USER ? duck::UserType::GetTypeName(type) : type.ToString());
  return name.starts_with("pg_") ? name.substr(3) : name;
}

// That of the column or the function from which the value comes. Empty if there is none.
std::string OwnName(duck::ParsedExpression& item, std::string_view sql) {
  if (item.HasAlias()) return item.GetAlias();
  switch (item.GetExpressionClass()) {
    case ExpressionClass::COLUMN_REF:
      return item.Cast<duck::ColumnRefExpression>().GetColumnName();
    case ExpressionClass::CAST:
      // The parser makes a cast of date(x), which stands nowhere.
      if (WordAt(sql, item) == "date" || !item.GetQueryLocation().IsValid()) break;
      return OwnName(*item.Cast<duck::CastExpression>().child, sql);
    case ExpressionClass::COLLATE:
      return OwnName(*item.Cast<duck::CollateExpression>().child, sql);
    case ExpressionClass::CASE:
      return OwnName(*item.Cast<duck::CaseExpression>().else_expr, sql);
    case ExpressionClass::WINDOW:
      return item.Cast<duck::WindowExpression>().function_name;
    case ExpressionClass::SUBQUERY: {
      const auto& subquery = item.Cast<duck::SubqueryExpression>();
      if (subquery.subquery_type == duck::SubqueryType::EXISTS) return "exists";
      if (subquery.child || subquery.subquery->node->type != duck::QueryNodeType::SELECT_NODE)
        break;
      auto& first = *subquery.subquery->node->Cast<duck::SelectNode>().select_list[0];
      // The parser makes a CASE of ARRAY(SELECT ...), which stands nowhere.
      const bool is_array = first.GetExpressionClass() == ExpressionClass::CASE &&
                            !first.GetQueryLocation().IsValid();
      return is_array ? "array" : OwnName(first, sql);
    }
    case ExpressionClass::OPERATOR:
      if (item.GetExpressionType() == duck::ExpressionType::OPERATOR_COALESCE) return "coalesce";
      if (item.GetExpressionType() == duck::ExpressionType::GROUPING_FUNCTION) return "grouping";
      if (item.GetExpressionType() == duck::ExpressionType::ARRAY_CONSTRUCTOR) return "array";
      if (item.GetExpressionType() != duck::ExpressionType::ARRAY_EXTRACT &&
          item.GetExpressionType() != duck::ExpressionType::ARRAY_SLICE) {
        break;
      }
      return OwnName(*item.Cast<duck::OperatorExpression>().children[0], sql);
    case ExpressionClass::FUNCTION: {
      const auto& call = item.Cast<duck::FunctionExpression>();
      const std::string word = WordAt(sql, item);
      if (call.is_operator || word == "~" || word == "similar" ||
          call.function_name.ends_with("like_escape")) {
        break;
      }
      if (call.function_name == "trim") return "btrim";
      if (word == "trim") return call.function_name;
      // The parser makes to_days(1) of INTERVAL '1' DAY.
      if (call.function_name.starts_with("to_") && word != call.function_name) return "interval";
      const bool is_name = !word.empty() && std::isalpha(static_cast<uint8_t>(word[0])) != 0;
      return is_name && word != "at" && word.find('.') == word.npos ? word : call.function_name;
    }
    default:
      break;
  }
  return "";
}

std::string NameOf(duck::ParsedExpression& item, std::string_view sql) {
  if (std::string name = OwnName(item, sql); !name.empty()) return name;
  if (item.GetExpressionClass() == ExpressionClass::CASE) return "case";
  if (item.GetExpressionClass() != ExpressionClass::CAST) return kNoName;
  // The gateway casts parameters, and the parser makes a cast of TRUE.
  const auto& cast = item.Cast<duck::CastExpression>();
  const bool is_written = cast.child->GetExpressionClass() != ExpressionClass::PARAMETER &&
                          (cast.cast_type != duck::LogicalType::BOOLEAN ||
                           WordAt(sql, item) == ":" || WordAt(sql, item) == "cast");
  return is_written ? NameOfType(cast.cast_type) : kNoName;
}

// The parser makes SELECT array_agg(#1 ORDER BY keys) FROM (SELECT item, keys ...) of
// ARRAY(SELECT item ... ORDER BY keys), before the item has its name. A key of that name is the
// item.
void SortArrayByItem(duck::SelectNode& outer, std::string_view sql) {
  if (outer.from_table->type != duck::TableReferenceType::SUBQUERY) return;
  duck::QueryNode& inner = *outer.from_table->Cast<duck::SubqueryRef>().subquery->node;
  if (inner.type != duck::QueryNodeType::SELECT_NODE) return;
  auto& items = inner.Cast<duck::SelectNode>().select_list;
  if (!IsKeyOfArray(*items.back())) return;
  const std::string name = NameOf(*items[0], sql);
  std::set<std::string> dropped;
  std::erase_if(items, [&](const Parsed& key) {
    return IsKeyOfArray(*key) && key->GetExpressionClass() == ExpressionClass::COLUMN_REF &&
           key->Cast<duck::ColumnRefExpression>().column_names == duck::vector<std::string>{name} &&
           dropped.insert(key->GetAlias()).second;
  });
  const auto point = [&](Parsed& key) {
    if (key->GetExpressionClass() == ExpressionClass::COLUMN_REF &&
        dropped.contains(key->GetName()))
      key = duck::make_uniq<duck::PositionalReferenceExpression>(1);
  };
  Visitor{.after = point}.Visit(outer.select_list[0]);
  for (const auto& modifier : inner.modifiers) {
    if (items.size() > 1 && modifier->type == duck::ResultModifierType::DISTINCT_MODIFIER &&
        modifier->Cast<duck::DistinctModifier>().distinct_on_targets.empty()) {
      throw duck::BinderException("with DISTINCT, an ARRAY can only be sorted by its item");
    }
  }
}

// Without quotes these are never columns, whatever columns there are.
void CallClock(Parsed& place, std::string_view sql) {
  static const std::map<std::string, std::string> kFunctions = {
      {"current_date", "current_date"},
      {"current_time", "get_current_time"},
      {"current_timestamp", "get_current_timestamp"},
      {"localtime", "current_localtime"},
      {"localtimestamp", "current_localtimestamp"}};
  if (place->GetExpressionClass() != ExpressionClass::COLUMN_REF) return;
  const auto function = kFunctions.find(WordAt(sql, *place));
  if (function == kFunctions.end()) return;
  Parsed call = duck::make_uniq<duck::FunctionExpression>(function->second, ListOf());
  call->SetQueryLocation(place->GetQueryLocation());
  Replace(place, std::move(call));
}

void NameItems(duck::SelectNode& select, std::string_view sql) {
  for (Parsed& item : select.select_list) {
    if (item->GetExpressionClass() != ExpressionClass::COLUMN_REF && !HasStar(*item))
      item->SetAlias(NameOf(*item, sql));
  }
}

// The engine ignores case, so it would take one of these for the other.
void RefuseTwins(const duck::QueryNode& query) {
  if (query.type != duck::QueryNodeType::SELECT_NODE) return;
  std::map<std::string, std::string> seen;
  for (const Parsed& item : query.Cast<duck::SelectNode>().select_list) {
    const std::string& name = item->GetAlias();
    if (seen.emplace(ToLower(name), name).first->second == name) continue;
    throw duck::NotImplementedException("two columns are named \"%s\" but for case; rename one",
                                        name);
  }
}

void NameTable(duck::TableRef& table) {
  if (table.type == duck::TableReferenceType::EXPRESSION_LIST) {
    auto& values = table.Cast<duck::ExpressionListRef>();
    while (values.expected_names.size() < values.values[0].size())
      values.expected_names.push_back(std::format("column{}", values.expected_names.size() + 1));
  } else if (table.type == duck::TableReferenceType::PIVOT) {
    // Several aggregates give their text to the columns, so it is fixed before it is rewritten.
    auto& aggregates = table.Cast<duck::PivotRef>().aggregates;
    for (Parsed& aggregate : aggregates) {
      if (aggregates.size() > 1) aggregate->SetAlias(aggregate->GetName());
    }
  } else if (table.type == duck::TableReferenceType::TABLE_FUNCTION) {
    auto& call = *table.Cast<duck::TableFunctionRef>().function;
    if ((AsCall(call, "generate_series") != nullptr || AsCall(call, "unnest") != nullptr) &&
        !table.alias.empty() && table.column_name_alias.empty()) {
      table.column_name_alias = {table.alias};
    }
  }
}

}  // namespace

void NameColumns(duck::QueryNode& query, std::string_view sql) {
  Visitor{.after = [&](Parsed& place) { CallClock(place, sql); }}.Visit(query);
  // Their names are never seen, and could hide those of the query around them.
  std::set<const duck::QueryNode*> in_expressions;
  const Visitor visitor{
      .node =
          [&](duck::QueryNode& node) {
            if (&node != &query || !node.modifiers.empty()) RefuseTwins(node);
            if (node.type != duck::QueryNodeType::SELECT_NODE) return;
            if (in_expressions.contains(&node)) {
              SortArrayByItem(node.Cast<duck::SelectNode>(), sql);
            } else {
              NameItems(node.Cast<duck::SelectNode>(), sql);
            }
          },
      .table = NameTable,
      .before =
          [&](Parsed& expression) {
            if (expression->GetExpressionClass() == ExpressionClass::SUBQUERY)
              in_expressions.insert(
                  expression->Cast<duck::SubqueryExpression>().subquery->node.get());
          }};
  visitor.Visit(query);
}

}  // namespace lacuna::query::postgres
