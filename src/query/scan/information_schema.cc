#include "query/scan/information_schema.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/text.h"
#include "duckdb/parser/tableref/column_data_ref.hpp"
#include "query/definition_catalog.h"
#include "query/query_state.h"

namespace lacuna::query {
namespace {

using duck::LogicalType;
using duck::Value;
using Row = std::vector<Value>;

// As PostgreSQL's tools expect them.
constexpr const char* kCatalog = "lacuna";
constexpr const char* kSchema = "public";

// The first `numbers_from` columns are text, and the rest integers.
duck::unique_ptr<duck::TableRef> View(duck::vector<std::string> columns, size_t numbers_from,
                                      const std::vector<Row>& rows) {
  duck::vector<LogicalType> types(numbers_from, LogicalType::VARCHAR);
  types.resize(columns.size(), LogicalType::INTEGER);
  auto all =
      duck::make_uniq<duck::ColumnDataCollection>(duck::Allocator::DefaultAllocator(), types);
  duck::DataChunk one;
  one.Initialize(duck::Allocator::DefaultAllocator(), types, 1);
  for (const Row& row : rows) {
    one.Reset();
    one.SetCardinality(1);
    for (size_t i = 0; i < row.size(); ++i) one.SetValue(i, 0, row[i]);
    all->Append(one);
  }
  return duck::make_uniq<duck::ColumnDataRef>(std::move(all), std::move(columns));
}

Row ColumnRow(const std::string& table, size_t index, const std::string& name,
              const LogicalType& type) {
  const bool is_decimal = type.id() == duck::LogicalTypeId::DECIMAL;
  const Value width = is_decimal ? Value::INTEGER(duck::DecimalType::GetWidth(type)) : Value();
  const Value scale = is_decimal ? Value::INTEGER(duck::DecimalType::GetScale(type)) : Value();
  const auto position = static_cast<int32_t>(index + 1);
  return {kCatalog, kSchema,  table, name,  type.ToString(), "YES",
          Value(),  position, width, scale, Value()};
}

std::vector<Row> ListColumns(duck::ClientContext& context, const std::vector<std::string>& tables,
                             const std::vector<std::string>& views) {
  QueryState& query = QueryState::Of(context);
  query.PinTables(tables);
  std::vector<Row> rows;
  for (const std::string& name : tables) {
    const auto table = query.FindTable(name);
    for (size_t i = 0; i < table->types.size(); ++i)
      rows.push_back(ColumnRow(name, i, table->root->columns[i].name, table->types[i]));
  }
  for (const std::string& name : views) {
    const auto [names, types] = ColumnsOfView(context, name, tables);
    for (size_t i = 0; i < types.size(); ++i)
      rows.push_back(ColumnRow(name, i, names[i], types[i]));
  }
  return rows;
}

}  // namespace

duck::unique_ptr<duck::TableRef> InformationSchema(duck::ClientContext& context,
                                                   const std::string& view) {
  QueryState& query = QueryState::Of(context);
  const std::string name = ToLower(view);
  if (name == "schemata") return View({"catalog_name", "schema_name"}, 2, {{kCatalog, kSchema}});
  if (name != "tables" && name != "columns") return nullptr;
  const std::vector<std::string> tables = query.Take(query.source().ListTables());
  std::vector<std::string> views = ViewNames(context);
  std::erase_if(views, [&](const std::string& one) { return std::ranges::count(tables, one) > 0; });
  if (name == "columns") {
    return View({"table_catalog", "table_schema", "table_name", "column_name", "data_type",
                 "is_nullable", "column_default", "ordinal_position", "numeric_precision",
                 "numeric_scale", "character_maximum_length"},
                7, ListColumns(context, tables, views));
  }
  std::vector<Row> rows;
  rows.reserve(tables.size() + views.size());
  for (const std::string& table : tables) rows.push_back({kCatalog, kSchema, table, "BASE TABLE"});
  for (const std::string& one : views) rows.push_back({kCatalog, kSchema, one, "VIEW"});
  return View({"table_catalog", "table_schema", "table_name", "table_type"}, 4, rows);
}

}  // namespace lacuna::query
