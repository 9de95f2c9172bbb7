#include "query/scan/changed_rows.h"

#include <format>
#include <utility>

#include "duckdb/parser/parser.hpp"
#include "duckdb/parser/tableref/subqueryref.hpp"
#include "format/token.h"
#include "query/scan/changes_query.h"
#include "query/scan/table_scan.h"
#include "query/scan/version_syntax.h"

namespace lacuna::query {
namespace {

constexpr const char* kStateKey = "lacuna_changed_rows";

struct StandIn : duck::ClientContextState {
  std::string table;
  std::string sql;
};

duck::unique_ptr<duck::TableRef> LookUpName(
    duck::ClientContext& context, duck::ReplacementScanInput& input,
    duck::optional_ptr<duck::ReplacementScanData> /*data*/) {
  const auto stand_in = context.registered_state->Get<StandIn>(kStateKey);
  if (!stand_in || !IsSchemaOfTables(input.schema_name) ||
      format::FoldCase(input.table_name) != stand_in->table) {
    return nullptr;
  }
  duck::Parser parser;
  parser.ParseQuery(stand_in->sql);
  return duck::make_uniq<duck::SubqueryRef>(
      duck::unique_ptr_cast<duck::SQLStatement, duck::SelectStatement>(
          std::move(parser.statements.front())),
      input.table_name);
}

}  // namespace

void RegisterChangedRows(duck::DatabaseInstance& database) {
  auto& lookups = duck::DBConfig::GetConfig(database).replacement_scans;
  lookups.emplace(lookups.begin(), LookUpName);
}

void ReadOnlyChangedRows(duck::ClientContext& context, const ChangedRows& rows) {
  // A token that parses has no quote.
  const format::Token since = QueryState::Of(context).Take(format::Token::Parse(rows.since));
  StandIn& stand_in = *context.registered_state->GetOrCreate<StandIn>(kStateKey);
  stand_in.table = since.table;
  stand_in.sql = std::format(
      "SELECT * EXCLUDE (__lacuna_change) FROM system.main.{}('{}', '{}', {} := '__lacuna_change') "
      "WHERE __lacuna_change = '{}'",
      kChangesSinceFunction, since.table, since.ToString(), kChangeColumnOption,
      rows.removed ? "delete" : "insert");
}

}  // namespace lacuna::query
