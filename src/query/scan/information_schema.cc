#include "query/scan/information_schema.h"

#include <utility>
#include <vector>

#include "base/text.h"
#include "duckdb/parser/tableref/column_data_ref.hpp"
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

std::vector<Row> ListColumns(QueryState& query, const std::vector<std::string>& tables) {
  query.PinTables(tables);
  std::vector<Row> rows;
  for (const std::string& name : tables) {
    const auto table = query.FindTable(name);
    for (size_t i = 0; i < table->types.size(); ++i) {
      const LogicalType& type = table->types[i];
      const bool is_decimal = type.id() == duck::LogicalTypeId::DECIMAL;
      rows.push_back({kCatalog, kSchema, name, table->root->columns[i].name, type.ToString(), "YES",
                      Value(), static_cast<int32_t>(i + 1),
                      is_decimal ? Value::INTEGER(duck::DecimalType::GetWidth(type)) : Value(),
                      is_decimal ? Value::INTEGER(duck::DecimalType::GetScale(type)) : Value(),
                      Value()});
    }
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
  if (name == "columns") {
    return View({"table_catalog", "table_schema", "table_name", "column_name", "data_type",
                 "is_nullable", "column_default", "ordinal_position", "numeric_precision",
                 "numeric_scale", "character_maximum_length"},
                7, ListColumns(query, tables));
  }
  std::vector<Row> rows;
  rows.reserve(tables.size());
  for (const std::string& table : tables) rows.push_back({kCatalog, kSchema, table, "BASE TABLE"});
  return View({"table_catalog", "table_schema", "table_name", "table_type"}, 4, rows);
}

}  // namespace lacuna::query
