#include "query/scan/changed_rows.h"

#include <format>
#include <utility>

#include "duckdb/parser/parser.hpp"
#include "duckdb/parser/query_node/select_node.hpp"
#include "duckdb/parser/tableref/subqueryref.hpp"
#include "format/token.h"
#include "query/scan/changes_query.h"
#include "query/scan/table_scan.h"

namespace lacuna::query {
namespace {

constexpr const char* kStateKey = "lacuna_changed_rows";
constexpr const char* kChangeColumn = "__lacuna_change";

struct StandIn : duck::ClientContextState {
  format::VersionName since;
  bool removed = false;
};

duck::unique_ptr<duck::TableRef> LookUpName(
    duck::ClientContext& context, duck::ReplacementScanInput& input,
    duck::optional_ptr<duck::ReplacementScanData> /*data*/) {
  const auto stand_in = context.registered_state->Get<StandIn>(kStateKey);
  if (!stand_in || !IsSchemaOfTables(input.schema_name) ||
      format::FoldCase(input.table_name) != stand_in->since.table) {
    return nullptr;
  }
  duck::Parser parser;
  parser.ParseQuery(std::format("SELECT * EXCLUDE ({0}) FROM changes WHERE {0} = '{1}'",
                                kChangeColumn, stand_in->removed ? "delete" : "insert"));
  auto select = duck::unique_ptr_cast<duck::SQLStatement, duck::SelectStatement>(
      std::move(parser.statements.front()));
  select->node->Cast<duck::SelectNode>().from_table =
      SelectChanges(context, stand_in->since, kChangeColumn, /*in_order=*/true);
  return duck::make_uniq<duck::SubqueryRef>(std::move(select), input.table_name);
}

}  // namespace

void RegisterChangedRows(duck::DatabaseInstance& database) {
  auto& lookups = duck::DBConfig::GetConfig(database).replacement_scans;
  lookups.emplace(lookups.begin(), LookUpName);
}

void ReadOnlyChangedRows(duck::ClientContext& context, const ChangedRows& rows) {
  const auto [table, number, root] = QueryState::Of(context).Take(format::Token::Parse(rows.since));
  StandIn& stand_in = *context.registered_state->GetOrCreate<StandIn>(kStateKey);
  stand_in.since = {table, number, root};
  stand_in.removed = rows.removed;
}

bool ReadsOnlyChangedRows(duck::ClientContext& context) {
  return context.registered_state->Get<StandIn>(kStateKey) != nullptr;
}

void CheckIsReadWhole(duck::ClientContext& context, const std::string& table) {
  const auto stand_in = context.registered_state->Get<StandIn>(kStateKey);
  if (!stand_in || stand_in->since.table != table) return;
  QueryState::Of(context).Check(
      Fail(Code::kInvalid, Reason::kBadRequest,
           "rows_since and changes_since would repeat rows of {} in every update; write just the "
           "table's name, and subscribe after the token to start from",
           table));
}

}  // namespace lacuna::query
