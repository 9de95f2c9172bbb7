#include "query/sandbox.h"

#include <set>
#include <string>

#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/table_function_catalog_entry.hpp"
#include "duckdb/main/extension/extension_loader.hpp"
#include "query/scan/table_scan.h"
#include "query/scan/version_syntax.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

[[noreturn]] void Forbid(const std::string& function) {
  throw duck::PermissionException(
      "%s is not available: SQL can read tables, but not files or the engine's own state",
      function);
}

// Turning off file access is not enough: table functions can also start logging, run other
// statements, or show other queries' spill files. So only those known to compute rows are kept.
void ForbidTableFunctions(duck::DatabaseInstance& database) {
  static const std::set<std::string> kAllowed = {kScanFunction,
                                                 "range",
                                                 "generate_series",
                                                 "unnest",
                                                 "repeat",
                                                 "repeat_row",
                                                 "summary",
                                                 "json_each",
                                                 "json_tree",
                                                 "query",
                                                 "query_table",
                                                 "duckdb_types",
                                                 "pg_timezone_names",
                                                 "duckdb_functions",
                                                 "duckdb_keywords",
                                                 "pragma_version",
                                                 kVersionFunction,
                                                 kRowsSinceFunction,
                                                 kChangesSinceFunction};
  auto& schema = duck::Catalog::GetSystemCatalog(database).GetSchema(
      duck::CatalogTransaction::GetSystemTransaction(database), DEFAULT_SCHEMA);
  schema.Scan(duck::CatalogType::TABLE_FUNCTION_ENTRY, [](duck::CatalogEntry& entry) {
    if (entry.type != duck::CatalogType::TABLE_FUNCTION_ENTRY || kAllowed.contains(entry.name)) {
      return;
    }
    for (auto& function : entry.Cast<duck::TableFunctionCatalogEntry>().functions.functions) {
      function.name = entry.name;
      function.bind_operator = nullptr;
      function.bind_replace = nullptr;
      function.bind = [](duck::ClientContext&, duck::TableFunctionBindInput& input,
                         duck::vector<duck::LogicalType>&,
                         duck::vector<std::string>&) -> duck::unique_ptr<duck::FunctionData> {
        Forbid(input.table_function.name);
      };
    }
  });
}

void ForbidScalarFunctions(duck::DatabaseInstance& database) {
  duck::ExtensionLoader loader(database, "lacuna");
  for (const char* name : {"json_serialize_plan", "write_log"}) {
    for (auto& function : loader.GetFunction(name).functions.functions) {
      function.name = name;
      function.bind = [](duck::ClientContext&, duck::ScalarFunction& bound,
                         duck::vector<ExpressionPtr>&) -> duck::unique_ptr<duck::FunctionData> {
        Forbid(bound.name);
      };
    }
  }
}

ExpressionPtr BindCurrentSetting(duck::FunctionBindExpressionInput& input) {
  const auto name = ConstantValue(input.context, *input.children[0]);
  if (!name || !duck::StringUtil::CIEquals(name->ToString(), "TimeZone")) {
    Forbid("current_setting of anything but 'TimeZone'");
  }
  return Constant(duck::Value(input.context.GetClientProperties().time_zone));
}

// The others tell of the host's folders and limits.
void HideSettings(duck::DatabaseInstance& database) {
  duck::ExtensionLoader loader(database, "lacuna");
  for (auto& function : loader.GetFunction("current_setting").functions.functions) {
    function.bind = nullptr;
    function.return_type = duck::LogicalType::VARCHAR;
    function.bind_expression = BindCurrentSetting;
  }
}

}  // namespace

void LockDown(duck::DatabaseInstance& database) {
  ForbidTableFunctions(database);
  ForbidScalarFunctions(database);
  HideSettings(database);
  auto& config = duck::DBConfig::GetConfig(database);
  if (!config.options.temporary_directory.empty()) {
    config.AddAllowedDirectory(config.options.temporary_directory);
  }
  config.options.enable_external_access = false;
  config.options.lock_configuration = true;
}

}  // namespace lacuna::query
