#include "query/statement.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/text.h"
#include "duckdb/parser/expression/function_expression.hpp"
#include "duckdb/parser/expression/parameter_expression.hpp"
#include "duckdb/parser/expression/subquery_expression.hpp"
#include "duckdb/parser/parsed_data/create_type_info.hpp"
#include "duckdb/parser/parsed_expression_iterator.hpp"
#include "duckdb/parser/parser.hpp"
#include "duckdb/parser/query_node/list.hpp"
#include "duckdb/parser/statement/create_statement.hpp"
#include "duckdb/parser/statement/explain_statement.hpp"
#include "duckdb/parser/statement/multi_statement.hpp"
#include "duckdb/parser/tableref/list.hpp"
#include "format/token.h"
#include "query/definition_catalog.h"
#include "query/misread_names.h"
#include "query/postgres/syntax.h"
#include "query/query_state.h"
#include "query/scan/table_scan.h"
#include "query/scan/version_syntax.h"
#include "query/types/time/literals.h"

namespace lacuna::query {
namespace {

using duck::StatementType;

// Finds table names early, so that their versions can be confirmed together. One that it misses is
// pinned when the binder meets it. It leaves out any name that some CTE has.
class NameFinder {
 public:
  explicit NameFinder(duck::ClientContext& context)
      : context_(context), query_(QueryState::Of(context)) {}

  void Visit(duck::QueryNode& node) {
    for (const auto& [name, cte] : node.cte_map.map) {
      hidden_.insert(format::FoldCase(name));
      if (node.type != duck::QueryNodeType::CTE_NODE) Visit(*cte->query->node);
    }
    switch (node.type) {
      case duck::QueryNodeType::SELECT_NODE:
        VisitSelect(node.Cast<duck::SelectNode>());
        break;
      case duck::QueryNodeType::SET_OPERATION_NODE:
        Visit(*node.Cast<duck::SetOperationNode>().left);
        Visit(*node.Cast<duck::SetOperationNode>().right);
        break;
      case duck::QueryNodeType::CTE_NODE:
        hidden_.insert(format::FoldCase(node.Cast<duck::CTENode>().ctename));
        Visit(*node.Cast<duck::CTENode>().query);
        Visit(*node.Cast<duck::CTENode>().child);
        break;
      default:
        break;
    }
  }

  // Those of the definitions that the statement uses, too. Each has CTEs of its own.
  std::vector<std::string> TakeNames() {
    std::set<std::string> tables;
    std::set<const duck::QueryNode*> visited;
    while (true) {
      for (const std::string& name : std::exchange(found_, {})) {
        if (hidden_.contains(name)) continue;
        if (duck::QueryNode* body = BodyOfView(context_, name)) {
          bodies_.push_back(body);
        } else {
          tables.insert(name);
        }
      }
      hidden_.clear();
      if (bodies_.empty()) return {tables.begin(), tables.end()};
      duck::QueryNode* body = bodies_.back();
      bodies_.pop_back();
      if (visited.insert(body).second) Visit(*body);
    }
  }

 private:
  void VisitSelect(duck::SelectNode& select) {
    if (select.from_table) VisitFrom(select.from_table);
    for (auto& item : select.select_list) VisitExpression(*item);
    if (select.where_clause) VisitExpression(*select.where_clause);
  }

  void VisitExpression(duck::ParsedExpression& expression) {
    if (expression.GetExpressionClass() == duck::ExpressionClass::SUBQUERY) {
      Visit(*expression.Cast<duck::SubqueryExpression>().subquery->node);
    } else if (expression.GetExpressionClass() == duck::ExpressionClass::FUNCTION) {
      duck::ParsedExpression* body =
          BodyOfMacro(context_, expression.Cast<duck::FunctionExpression>().function_name);
      if (body != nullptr && macros_.insert(body).second) VisitExpression(*body);
    }
    duck::ParsedExpressionIterator::EnumerateChildren(
        expression, [&](duck::ParsedExpression& child) { VisitExpression(child); });
  }

  void VisitFrom(duck::unique_ptr<duck::TableRef>& from) {
    switch (from->type) {
      case duck::TableReferenceType::BASE_TABLE:
        Note(from->Cast<duck::BaseTableRef>());
        break;
      case duck::TableReferenceType::JOIN:
        VisitFrom(from->Cast<duck::JoinRef>().left);
        VisitFrom(from->Cast<duck::JoinRef>().right);
        break;
      case duck::TableReferenceType::SUBQUERY:
        Visit(*from->Cast<duck::SubqueryRef>().subquery->node);
        break;
      case duck::TableReferenceType::TABLE_FUNCTION: {
        const auto& call = from->Cast<duck::TableFunctionRef>().function;
        duck::QueryNode* body =
            BodyOfTableMacro(context_, call->Cast<duck::FunctionExpression>().function_name);
        if (body != nullptr) bodies_.push_back(body);
        break;
      }
      case duck::TableReferenceType::SHOW_REF: {
        const std::string& what = from->Cast<duck::ShowRef>().table_name;
        if (what == "\"tables\"" || what == "__show_tables_expanded") from = TableList();
        break;
      }
      default:
        break;
    }
  }

  void Note(const duck::BaseTableRef& table) {
    const std::string name = format::FoldCase(table.table_name);
    const bool built_in = name.starts_with("duckdb_") || name.starts_with("pg_");
    if (IsSchemaOfTables(table.schema_name) && !built_in && !query_.user_tables.contains(name) &&
        format::CheckTableName(name).ok()) {
      found_.insert(name);
    }
  }

  duck::unique_ptr<duck::TableRef> TableList() {
    std::set<std::string> names;
    for (auto& name : query_.Take(query_.source().ListTables())) names.insert(std::move(name));
    for (const auto& [name, table] : query_.user_tables) names.insert(name);
    for (auto& name : ViewNames(context_)) names.insert(std::move(name));
    auto rows = duck::make_uniq<duck::ColumnDataCollection>(
        duck::Allocator::DefaultAllocator(),
        duck::vector<duck::LogicalType>{duck::LogicalType::VARCHAR});
    duck::DataChunk row;
    row.Initialize(duck::Allocator::DefaultAllocator(), rows->Types(), 1);
    row.SetCardinality(1);
    for (const std::string& name : names) {
      row.SetValue(0, 0, duck::Value(name));
      rows->Append(row);
    }
    auto list =
        duck::make_uniq<duck::ColumnDataRef>(std::move(rows), duck::vector<std::string>{"name"});
    list->alias = "tables";
    return list;
  }

  duck::ClientContext& context_;
  QueryState& query_;
  std::set<std::string> found_;
  std::set<std::string> hidden_;
  std::vector<duck::QueryNode*> bodies_;  // yet to be visited
  std::set<const duck::ParsedExpression*> macros_;
};

// The parser expands such a PIVOT itself. No SQL text gives a list of statements otherwise.
Statement SplitPivot(duck::unique_ptr<duck::SQLStatement> parsed) {
  Statement statement;
  if (parsed->type != StatementType::MULTI_STATEMENT) return {{}, std::move(parsed)};
  for (auto& step : parsed->Cast<duck::MultiStatement>().statements) {
    step->query = parsed->query;
    statement.preparations.push_back(std::move(step));
  }
  statement.query = std::move(statement.preparations.back());
  statement.preparations.pop_back();
  return statement;
}

bool CreatesTemporaryType(const duck::unique_ptr<duck::SQLStatement>& step) {
  if (step->type != StatementType::CREATE_STATEMENT) return false;
  const duck::CreateInfo& created = *step->Cast<duck::CreateStatement>().info;
  return created.type == duck::CatalogType::TYPE_ENTRY && created.temporary;
}

}  // namespace

Statement ParseStatement(duck::ClientContext& context, const std::string& sql) {
  QueryState& query = QueryState::Of(context);
  if (sql.size() > kSqlBytesMax) {
    query.Check(Fail(Code::kInvalid, Reason::kSqlTooLong,
                     "the SQL is {}, over the limit of {}; pass long lists as parameters",
                     FormatSize(sql.size()), FormatSize(kSqlBytesMax)));
  }
  if (sql.find('\0') != std::string::npos) throw duck::ParserException("the SQL has a NUL byte");
  duck::ParserOptions options = context.GetParserOptions();
  options.preserve_identifier_case = !query.dialect.postgres;
  duck::Parser parser(options);
  parser.ParseQuery(sql);
  if (parser.statements.size() != 1) {
    query.Check(Fail(Code::kInvalid, Reason::kBadSql, "the SQL has {} statements; send exactly one",
                     parser.statements.size()));
  }
  Statement statement = SplitPivot(std::move(parser.statements[0]));
  duck::SQLStatement* read = statement.query.get();
  if (read->type == StatementType::EXPLAIN_STATEMENT) {
    read = read->Cast<duck::ExplainStatement>().stmt.get();
  }
  if (read->type != StatementType::SELECT_STATEMENT ||
      !std::ranges::all_of(statement.preparations, CreatesTemporaryType)) {
    query.Check(Fail(Code::kInvalid, Reason::kNotReadOnly,
                     "{} statements are not allowed: a host answers only queries that read. "
                     "Tables are changed with `lacuna publish`",
                     duck::StatementTypeToString(read->type)));
  }
  for (const auto& step : statement.preparations) {
    const auto& values =
        step->Cast<duck::CreateStatement>().info->Cast<duck::CreateTypeInfo>().query;
    if (!values) continue;
    CheckNames(context, *values->Cast<duck::SelectStatement>().node);
    TakeOutAtClauses(context, *values->Cast<duck::SelectStatement>().node);
    KeepDigitsOfLiterals(*values->Cast<duck::SelectStatement>().node);
  }
  CheckNames(context, *read->Cast<duck::SelectStatement>().node);
  TakeOutAtClauses(context, *read->Cast<duck::SelectStatement>().node);
  // That dialect does so later, once it has read the literals in its own way.
  if (!query.dialect.postgres) KeepDigitsOfLiterals(*read->Cast<duck::SelectStatement>().node);
  LookAhead(context, [&] {
    NameFinder finder(context);
    finder.Visit(*read->Cast<duck::SelectStatement>().node);
    query.PinTables(finder.TakeNames());
  });
  return statement;
}

void PutInParameters(duck::SQLStatement& preparation,
                     const duck::case_insensitive_map_t<duck::BoundParameterData>& parameters) {
  const auto& values =
      preparation.Cast<duck::CreateStatement>().info->Cast<duck::CreateTypeInfo>().query;
  if (!values) return;
  const auto put = [&](postgres::Parsed& place) {
    if (place->GetExpressionClass() != duck::ExpressionClass::PARAMETER) return;
    const std::string& name = place->Cast<duck::ParameterExpression>().identifier;
    postgres::Parsed value = postgres::Literal(parameters.at(name).GetValue());
    value->SetQueryLocation(place->GetQueryLocation());
    postgres::Replace(place, std::move(value));
  };
  postgres::Visitor{.after = put}.Visit(*values->Cast<duck::SelectStatement>().node);
}

}  // namespace lacuna::query
