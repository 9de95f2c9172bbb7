#include "query/define/body.h"

#include <set>
#include <utility>

#include "base/text.h"
#include "duckdb/function/scalar_macro_function.hpp"
#include "duckdb/function/table_macro_function.hpp"
#include "duckdb/parser/expression/subquery_expression.hpp"
#include "duckdb/parser/parsed_data/create_macro_info.hpp"
#include "duckdb/parser/parsed_data/create_view_info.hpp"
#include "duckdb/parser/parser.hpp"
#include "duckdb/parser/query_node/list.hpp"
#include "duckdb/parser/statement/create_statement.hpp"
#include "duckdb/parser/tableref/list.hpp"
#include "query/misread_names.h"
#include "query/postgres/fences.h"
#include "query/postgres/syntax.h"
#include "query/query_state.h"
#include "query/scan/version_syntax.h"
#include "query/types/time/literals.h"

namespace lacuna::query {
namespace {

using postgres::Parsed;
using postgres::Visitor;
using Ref = duck::unique_ptr<duck::TableRef>;

void ForEachTable(duck::QueryNode& body, const std::function<void(Ref&)>& visit) {
  const auto in_node = [&](duck::QueryNode& node) {
    if (node.type == duck::QueryNodeType::SELECT_NODE)
      visit(node.Cast<duck::SelectNode>().from_table);
  };
  const auto in_table = [&](duck::TableRef& table) {
    if (table.type == duck::TableReferenceType::JOIN) {
      visit(table.Cast<duck::JoinRef>().left);
      visit(table.Cast<duck::JoinRef>().right);
    } else if (table.type == duck::TableReferenceType::PIVOT) {
      visit(table.Cast<duck::PivotRef>().source);
    }
  };
  Visitor{.node = in_node, .table = in_table}.Visit(body);
}

// A macro is pasted into its caller, whose CTEs would take the place of its tables. And a version
// may be one of its parameters, so it must stay in the tree.
void FixTables(duck::ClientContext& context, duck::QueryNode& body) {
  std::set<std::string> ctes;
  const auto note_ctes = [&](duck::QueryNode& node) {
    for (const auto& [name, cte] : node.cte_map.map) ctes.insert(ToLower(name));
    if (node.type == duck::QueryNodeType::CTE_NODE)
      ctes.insert(ToLower(node.Cast<duck::CTENode>().ctename));
  };
  Visitor{.node = note_ctes}.Visit(body);
  TakeOutAtClauses(context, body);
  ForEachTable(body, [&](Ref& place) {
    if (place->type != duck::TableReferenceType::BASE_TABLE) return;
    auto& table = place->Cast<duck::BaseTableRef>();
    if (Ref scan = ScanAtVersion(context, table.table_name)) {
      scan->column_name_alias = std::move(table.column_name_alias);
      scan->sample = std::move(table.sample);
      place = std::move(scan);
    } else if (table.schema_name.empty() && !ctes.contains(ToLower(table.table_name))) {
      table.schema_name = DEFAULT_SCHEMA;
    }
  });
}

void Prepare(duck::ClientContext& context, duck::QueryNode& body, uint64_t location) {
  CheckNames(context, body);
  FixTables(context, body);
  KeepDigitsOfLiterals(body);
  const auto move = [location](duck::optional_idx& own) {
    own = location + (own.IsValid() ? own.GetIndex() : 0);
  };
  Visitor{.table = [&](duck::TableRef& table) { move(table.query_location); },
          .before = [&](Parsed& expression) { move(expression->query_location); }}
      .Visit(body);
}

void PrepareMacro(duck::ClientContext& context, duck::MacroFunction& macro, uint64_t location) {
  const bool fenced = QueryState::Of(context).dialect.postgres;
  for (duck::LogicalType& type : macro.types) {
    if (type.id() == duck::LogicalTypeId::USER)
      type = duck::TransformStringToLogicalType(type.ToString(), context);
    type = WithOwnNanos(type);
  }
  for (auto& [name, value] : macro.default_parameters) {
    KeepDigitsOfLiterals(value);
    // The parser gives it no location, and by that the engine knows who wrote a table's name.
    Visitor{.before = [&](Parsed& part) { part->SetQueryLocation(location); }}.Visit(value);
  }
  if (macro.type == duck::MacroType::TABLE_MACRO) {
    auto& body = macro.Cast<duck::TableMacroFunction>().query_node;
    Prepare(context, *body, location);
    if (fenced) postgres::Fence(body);
    return;
  }
  Parsed& body = macro.Cast<duck::ScalarMacroFunction>().expression;
  duck::SelectNode holder;
  holder.from_table = duck::make_uniq<duck::EmptyTableRef>();
  holder.select_list.push_back(std::move(body));
  Prepare(context, holder, location);
  body = std::move(holder.select_list[0]);
  if (fenced) postgres::Fence(context, body);
}

duck::unique_ptr<duck::CreateInfo> Parse(duck::ClientContext& context, const std::string& text,
                                         uint64_t location) {
  duck::Parser parser(context.GetParserOptions());
  parser.ParseQuery(text);
  if (parser.statements.size() != 1 ||
      parser.statements[0]->type != duck::StatementType::CREATE_STATEMENT) {
    throw duck::ParserException("this is not one CREATE statement");
  }
  if (!parser.statements[0]->named_param_map.empty())
    throw duck::ParserException("a definition can't have ? or $1; give a macro a parameter");
  auto created = std::move(parser.statements[0]->Cast<duck::CreateStatement>().info);
  if (created->type == duck::CatalogType::VIEW_ENTRY) {
    auto& body = created->Cast<duck::CreateViewInfo>().query->node;
    Prepare(context, *body, location);
    if (QueryState::Of(context).dialect.postgres) postgres::Fence(body);
    return created;
  }
  for (auto& macro : created->Cast<duck::CreateMacroInfo>().macros) {
    if (macro->type != created->Cast<duck::CreateMacroInfo>().macros[0]->type)
      throw duck::ParserException("all forms of a macro must give a table, or else a value");
    PrepareMacro(context, *macro, location);
  }
  return created;
}

}  // namespace

Result<duck::unique_ptr<duck::CreateInfo>> ParseDefinition(duck::ClientContext& context,
                                                           const Definition& definition,
                                                           uint64_t location) {
  if (!definition.problem.empty())
    return Error{Code::kInvalid, Reason::kBadSql, definition.problem};
  try {
    return Parse(context, definition.text, location);
  } catch (const duck::Exception& exception) {
    // The parser's own excerpt counts lines from the start of the statement.
    const std::string message = duck::ErrorData(exception).RawMessage();
    return Fail(Code::kInvalid, Reason::kBadSql, "{}: {:.300}",
                definition.Where(LocationOf(exception).value_or(0)),
                message.substr(0, message.find('\n')));
  }
}

std::optional<uint64_t> LocationOf(const std::exception& exception) {
  const duck::ErrorData error(exception);
  const auto position = error.ExtraInfo().find("position");
  if (position == error.ExtraInfo().end()) return std::nullopt;
  return PlaceOf(std::stoull(position->second));
}

}  // namespace lacuna::query
