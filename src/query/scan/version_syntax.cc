#include "query/scan/version_syntax.h"

#include <utility>

#include "base/text.h"
#include "duckdb/catalog/catalog_entry/table_function_catalog_entry.hpp"
#include "duckdb/main/extension/extension_loader.hpp"
#include "duckdb/parser/expression/cast_expression.hpp"
#include "duckdb/parser/expression/constant_expression.hpp"
#include "duckdb/parser/expression/function_expression.hpp"
#include "duckdb/parser/expression/subquery_expression.hpp"
#include "duckdb/parser/parsed_expression_iterator.hpp"
#include "duckdb/parser/tableref/list.hpp"
#include "duckdb/parser/tableref/showref.hpp"
#include "format/instant.h"
#include "format/token.h"
#include "query/definition_catalog.h"
#include "query/query_state.h"
#include "query/scan/changed_rows.h"
#include "query/scan/changes_query.h"
#include "query/scan/table_scan.h"

namespace lacuna::query {
namespace {

using duck::LogicalType;
using duck::LogicalTypeId;
using Parsed = duck::unique_ptr<duck::ParsedExpression>;
using Ref = duck::unique_ptr<duck::TableRef>;
using Walk = duck::ParsedExpressionIterator;

Ref CallOf(const char* function, const std::string& name, const std::string& alias,
           Parsed version = nullptr) {
  duck::vector<Parsed> arguments;
  arguments.push_back(duck::make_uniq<duck::ConstantExpression>(duck::Value(name)));
  if (version) arguments.push_back(std::move(version));
  auto call = duck::make_uniq<duck::TableFunctionRef>();
  call->function = duck::make_uniq<duck::FunctionExpression>(function, std::move(arguments));
  call->alias = alias;
  return call;
}

// What comes after the '@'.
std::string Spell(duck::ClientContext& context, const duck::Value& version) {
  if (version.IsNull()) throw duck::InvalidInputException("A version can't be NULL");
  const LogicalType& type = version.type();
  if (!type.IsTemporal() && type.id() != LogicalTypeId::TIMESTAMP_TZ) return version.ToString();
  const int64_t micros =
      version.CastAs(context, LogicalType::TIMESTAMP_TZ).GetValueUnsafe<int64_t>();
  constexpr int64_t kYear10000Micros = 253'402'300'800'000'000;
  if (micros < 0 || micros >= kYear10000Micros) {
    throw duck::InvalidInputException("No version has the time %s", version.ToString());
  }
  return format::FormatInstant(micros / 1000);
}

// Of a call whose arguments are a table and a version.
format::VersionName NameOf(duck::ClientContext& context, const duck::TableFunctionBindInput& call) {
  QueryState& query = QueryState::Of(context);
  const std::string table = format::FoldCase(call.inputs[0].ToString());
  if (query.user_tables.contains(table)) {
    throw duck::BinderException("\"%s\" is your own table, which has no versions", table);
  }
  if (IsView(context, table)) {
    throw duck::BinderException(
        "\"%s\" is a view, which has no versions; name those of its tables with --at", table);
  }
  const std::string version = Spell(context, call.inputs[1]);
  // The login in a pin's name, as in carol@corp.example/week, is no table.
  const bool whole = version.find('/') == std::string::npos
                         ? version.find('@') != std::string::npos
                         : format::FoldCase(version).starts_with(table + '@');
  format::VersionName name =
      query.Take(format::VersionName::Parse(whole ? version : table + '@' + version));
  if (name.table != table) {
    throw duck::BinderException("%s is not a version of \"%s\"", name.ToString(), table);
  }
  return name;
}

Ref BindVersion(duck::ClientContext& context, duck::TableFunctionBindInput& call) {
  const format::VersionName name = NameOf(context, call);
  return CallOf(kScanFunction, name.ToString(), name.table);
}

Ref BindRowsSince(duck::ClientContext& context, duck::TableFunctionBindInput& call) {
  const format::VersionName name = NameOf(context, call);
  CheckIsReadWhole(context, name.table);
  return CallOf(kScanFunction, kAddedSince + name.ToString(), name.table);
}

Ref BindChangesSince(duck::ClientContext& context, duck::TableFunctionBindInput& call) {
  const format::VersionName name = NameOf(context, call);
  CheckIsReadWhole(context, name.table);
  const auto column = call.named_parameters.find(kChangeColumnOption);
  return SelectChanges(context, name,
                       column == call.named_parameters.end() || column->second.IsNull()
                           ? "_change"
                           : column->second.ToString());
}

class ClauseTaker {
 public:
  explicit ClauseTaker(duck::ClientContext& context) : query_(QueryState::Of(context)) {}

  void Visit(duck::QueryNode& node) {
    Walk::EnumerateQueryNodeChildren(
        node, [this](Parsed& child) { Visit(*child); }, [this](duck::TableRef& ref) { Take(ref); });
  }

  void Visit(duck::TableRef& from) {
    Walk::EnumerateTableRefChildren(
        from, [this](Parsed& child) { Visit(*child); }, [this](duck::TableRef& ref) { Take(ref); });
  }

 private:
  void Visit(duck::ParsedExpression& expression) {
    if (expression.GetExpressionClass() == duck::ExpressionClass::SUBQUERY) {
      Visit(*expression.Cast<duck::SubqueryExpression>().subquery->node);
    }
    Walk::EnumerateChildren(expression, [this](duck::ParsedExpression& child) { Visit(child); });
  }

  void Take(duck::TableRef& ref) {
    if (ref.type == duck::TableReferenceType::SHOW_REF && ref.Cast<duck::ShowRef>().query) {
      Visit(*ref.Cast<duck::ShowRef>().query);
    }
    if (ref.type != duck::TableReferenceType::BASE_TABLE) return;
    auto& table = ref.Cast<duck::BaseTableRef>();
    const duck::unique_ptr<duck::AtClause> clause = std::move(table.at_clause);
    if (!clause) return;
    Parsed version = std::move(clause->ExpressionMutable());
    if (duck::StringUtil::CIEquals(clause->Unit(), "TIMESTAMP")) {
      version =
          duck::make_uniq<duck::CastExpression>(LogicalType::TIMESTAMP_TZ, std::move(version));
    }
    if (table.alias.empty()) table.alias = table.table_name;
    const std::string stand_in = std::format("{}@#{}", table.table_name, query_.NextSerial());
    query_.scans_at_versions[stand_in] =
        CallOf(kVersionFunction, table.table_name, table.alias, std::move(version));
    table.table_name = stand_in;
  }

  QueryState& query_;
};

// query('...') parses its SQL while the statement is bound.
void TakeClausesOutOfQueryFunction(duck::ExtensionLoader& loader) {
  duck::TableFunction& function = loader.GetTableFunction("query").functions.functions.front();
  static const duck::table_function_bind_replace_t kParse = function.bind_replace;
  function.bind_replace = [](duck::ClientContext& context, duck::TableFunctionBindInput& call) {
    Ref parsed = kParse(context, call);
    ClauseTaker(context).Visit(*parsed);
    return parsed;
  };
}

}  // namespace

void RegisterVersionSyntax(duck::DatabaseInstance& database) {
  duck::ExtensionLoader loader(database, "lacuna");
  for (const auto& [name, bind] :
       {std::pair(kVersionFunction, &BindVersion), std::pair(kRowsSinceFunction, &BindRowsSince),
        std::pair(kChangesSinceFunction, &BindChangesSince)}) {
    duck::TableFunction function(name, {LogicalType::VARCHAR, LogicalType::ANY}, nullptr, nullptr);
    function.bind_replace = bind;
    if (bind == &BindChangesSince)
      function.named_parameters[kChangeColumnOption] = LogicalType::VARCHAR;
    loader.RegisterFunction(std::move(function));
  }
  TakeClausesOutOfQueryFunction(loader);
}

void TakeOutAtClauses(duck::ClientContext& context, duck::QueryNode& node) {
  ClauseTaker(context).Visit(node);
}

Ref ScanAtVersion(duck::ClientContext& context, const std::string& name) {
  const auto& scans = QueryState::Of(context).scans_at_versions;
  const auto found = scans.find(name);
  return found == scans.end() ? nullptr : found->second->Copy();
}

}  // namespace lacuna::query
