#include "query/scan/changes_query.h"

#include <format>
#include <utility>

#include "duckdb/parser/keyword_helper.hpp"
#include "duckdb/parser/parser.hpp"
#include "duckdb/parser/tableref/subqueryref.hpp"
#include "query/changes_name.h"
#include "query/query_state.h"
#include "query/scan/table_scan.h"

namespace lacuna::query {

duck::unique_ptr<duck::TableRef> SelectChanges(duck::ClientContext& context,
                                               const format::VersionName& since,
                                               const std::string& change_column) {
  using duck::KeywordHelper;
  const std::string version = since.ToString();
  const auto doubtful = QueryState::Of(context).FindTable(ChangesName({.doubtful = true}, version));
  if (change_column.empty() || format::FindColumn(doubtful->root->columns, change_column)) {
    throw duck::BinderException(
        "changes_since can't add a column \"%s\" to those of %s; name another with %s := 'NAME'",
        change_column, since.table, kChangeColumnOption);
  }
  const std::string column = KeywordHelper::WriteQuoted(change_column, '"');
  const auto scan = [&](ChangesPart part, std::string_view value) {
    return std::format("SELECT *, {} AS {} FROM {}({})", value, column, kScanFunction,
                       KeywordHelper::WriteQuoted(ChangesName(part, version), '\''));
  };
  std::string sql = scan({}, "'delete'") + " UNION ALL " + scan({.came = true}, "'insert'");
  // One aggregate does the work of two EXCEPT ALLs. With it, the engine keeps no order unasked.
  if (doubtful->root->tree.files) {
    sql = std::format(
        "SELECT * REPLACE (unnest(repeat([CASE WHEN {0} < 0 THEN 'delete' ELSE 'insert' END], "
        "abs({0}))) AS {0}) FROM (SELECT * REPLACE (sum({0})::BIGINT AS {0}) FROM ({1} UNION ALL "
        "{2}) GROUP BY ALL) WHERE {0} <> 0 UNION ALL {3} ORDER BY {0}",
        column, scan({.doubtful = true}, "-1"), scan({.came = true, .doubtful = true}, "1"), sql);
  }
  duck::Parser parser(context.GetParserOptions());
  parser.ParseQuery(sql);
  return duck::make_uniq<duck::SubqueryRef>(
      duck::unique_ptr_cast<duck::SQLStatement, duck::SelectStatement>(
          std::move(parser.statements.front())),
      since.table);
}

}  // namespace lacuna::query
