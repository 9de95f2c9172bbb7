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
  const bool compares = doubtful->root->tree.files.has_value();
  const auto scan = [&](ChangesPart part) {
    return std::format("FROM {}({})", kScanFunction,
                       KeywordHelper::WriteQuoted(ChangesName(part, version), '\''));
  };
  const auto side = [&](bool came) {
    std::string rows = scan({.came = came});
    if (compares) {
      rows = std::format("({} EXCEPT ALL {}) UNION ALL {}", scan({.came = came, .doubtful = true}),
                         scan({.came = !came, .doubtful = true}), rows);
    }
    return std::format("SELECT *, '{}' AS {} FROM ({})", came ? "insert" : "delete", column, rows);
  };
  duck::Parser parser(context.GetParserOptions());
  // With a join anywhere in a plan, the engine keeps no order unless it is told to.
  parser.ParseQuery(side(/*came=*/false) + " UNION ALL " + side(/*came=*/true) +
                    (compares ? " ORDER BY " + column : ""));
  return duck::make_uniq<duck::SubqueryRef>(
      duck::unique_ptr_cast<duck::SQLStatement, duck::SelectStatement>(
          std::move(parser.statements.front())),
      since.table);
}

}  // namespace lacuna::query
