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
namespace {

// Aggregates over equal rows, which list the places of those that are left when the sides cancel.
constexpr std::string_view kSigns = "repeat([sign(sum({0}))], abs(sum({0}))::BIGINT)";
constexpr std::string_view kLastPlaces =
    "CASE WHEN sum(sign({0})) > 0 THEN list_sort(list({0}))[-sum(sign({0}))::BIGINT:] "
    "ELSE repeat([-1], -sum(sign({0}))::BIGINT) END";

// In both queries, `column` has each row's place in the result, which is negative if it went. One
// aggregate does the work of two EXCEPT ALLs. With it, the engine keeps no order unasked.
std::string Compare(const std::string& column, std::string_view places, const std::string& doubtful,
                    const std::string& certain) {
  return std::format(
      "SELECT * REPLACE (CASE WHEN {0} < 0 THEN 'delete' ELSE 'insert' END AS {0}) FROM ("
      "SELECT * REPLACE (unnest({0}) AS {0}) FROM (SELECT * REPLACE ({1} AS {0}) FROM ({2}) AS "
      "sides "
      "GROUP BY ALL HAVING sum(sign(sides.{0})) <> 0) UNION ALL {3}) AS placed ORDER BY placed.{0}",
      column, std::vformat(places, std::make_format_args(column)), doubtful, certain);
}

}  // namespace

duck::unique_ptr<duck::TableRef> SelectChanges(duck::ClientContext& context,
                                               const format::VersionName& since,
                                               const std::string& change_column, bool in_order) {
  using duck::KeywordHelper;
  const std::string version = since.ToString();
  const auto doubtful = QueryState::Of(context).FindTable(
      ChangesName({.doubtful = true, .in_order = in_order}, version));
  if (change_column.empty() || format::FindColumn(doubtful->root->columns, change_column)) {
    throw duck::BinderException(
        "changes_since can't add a column \"%s\" to those of %s; name another with %s := 'NAME'",
        change_column, since.table, kChangeColumnOption);
  }
  const std::string column = KeywordHelper::WriteQuoted(change_column, '"');
  const auto scan = [&](ChangesPart part, std::string_view value) {
    part.in_order = in_order;
    return std::format("SELECT *, {} AS {} FROM {}({})", value, column, kScanFunction,
                       KeywordHelper::WriteQuoted(ChangesName(part, version), '\''));
  };
  const auto both_sides = [&](bool are_doubtful, std::string_view went, std::string_view came) {
    return scan({.doubtful = are_doubtful}, went) + " UNION ALL " +
           scan({.came = true, .doubtful = are_doubtful}, came);
  };
  std::string sql = both_sides(false, "'delete'", "'insert'");
  if (doubtful->root->tree.files) {
    sql = in_order
              ? Compare(column, kLastPlaces, both_sides(true, "-1", "row_number() OVER ()"),
                        both_sides(false, "-1", "(1::BIGINT << 62) + row_number() OVER ()"))
              : Compare(column, kSigns, both_sides(true, "-1", "1"), both_sides(false, "-1", "1"));
  }
  duck::Parser parser(context.GetParserOptions());
  parser.ParseQuery(sql);
  return duck::make_uniq<duck::SubqueryRef>(
      duck::unique_ptr_cast<duck::SQLStatement, duck::SelectStatement>(
          std::move(parser.statements.front())),
      since.table);
}

}  // namespace lacuna::query
