#include "query/definition_catalog.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/text.h"
#include "duckdb/catalog/catalog_entry/duck_schema_entry.hpp"
#include "duckdb/catalog/catalog_entry/scalar_macro_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/table_macro_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/view_catalog_entry.hpp"
#include "duckdb/catalog/default/default_generator.hpp"
#include "duckdb/function/scalar_macro_function.hpp"
#include "duckdb/function/table_macro_function.hpp"
#include "duckdb/main/attached_database.hpp"
#include "duckdb/main/client_data.hpp"
#include "duckdb/main/view_bodies.hpp"
#include "duckdb/parser/parsed_data/create_macro_info.hpp"
#include "duckdb/parser/parsed_data/create_view_info.hpp"
#include "duckdb/parser/tableref/basetableref.hpp"
#include "duckdb/parser/tableref/subqueryref.hpp"
#include "duckdb/planner/binder.hpp"
#include "query/define/body.h"
#include "query/query_state.h"
#include "query/scan/table_scan.h"
#include "query/series/functions.h"

namespace lacuna::query {
namespace {

using duck::CatalogType;
using Kind = Definition::Kind;

constexpr const char* kStateKey = "lacuna definitions";
// In the catalog, a view's name ends in this. So the binder asks LookUpView for it first.
constexpr std::string_view kViewSuffix = " (view)";
constexpr uint64_t kLocationsEach = 2 * kDefinitionBytesMax;

// Users had macros with the names of the time-series functions before those came, and keep them.
bool IsBuiltIn(duck::ClientContext& context, CatalogType type, const std::string& name) {
  if (IsSeriesFunction(name)) return false;
  duck::Catalog& system = duck::Catalog::GetSystemCatalog(context);
  const auto transaction = duck::CatalogTransaction(system, context);
  return std::ranges::any_of(std::array{DEFAULT_SCHEMA, "pg_catalog"}, [&](const char* schema) {
    return system.GetSchema(transaction, schema).GetEntry(transaction, type, name) != nullptr;
  });
}

// The set of the catalog that holds entries of this type.
CatalogType SetOf(CatalogType type) {
  if (type == CatalogType::VIEW_ENTRY) return CatalogType::TABLE_ENTRY;
  return type == CatalogType::MACRO_ENTRY ? CatalogType::SCALAR_FUNCTION_ENTRY
                                          : CatalogType::TABLE_FUNCTION_ENTRY;
}

class Offer : public duck::ClientContextState {
 public:
  explicit Offer(Definitions& all) : definitions(all) {
    for (size_t i = 0; i < all.offered.size(); ++i)
      places_[{all.offered[i].kind, all.offered[i].name}] = i;
  }

  static Offer* Of(duck::ClientContext& context) {
    return context.registered_state->Get<Offer>(kStateKey).get();
  }

  bool Has(Kind kind, const std::string& name) const {
    return places_.contains({kind, ToLower(name)});
  }

  // Null if there is none of that type, or if the engine has one. A bad one stops the query.
  duck::CreateInfo* Use(duck::ClientContext& context, CatalogType type, const std::string& name) {
    const Kind kind = type == CatalogType::VIEW_ENTRY ? Kind::kView : Kind::kMacro;
    const auto place = places_.find({kind, ToLower(name)});
    if (place == places_.end() || IsBuiltIn(context, SetOf(type), name)) return nullptr;
    const size_t index = place->second;
    auto& parsed = parsed_[index];
    if (!parsed) {
      parsed = QueryState::Of(context).Take(ParseDefinition(
          context, definitions.offered[index], kDefinitionLocations + (index * kLocationsEach)));
    }
    if (parsed->type != type) return nullptr;
    definitions.used.insert(index);
    return parsed.get();
  }

  Definitions& definitions;
  // If set, no other table may be looked up.
  const std::vector<std::string>* only_tables = nullptr;

 private:
  std::map<std::pair<Kind, std::string>, size_t> places_;
  std::map<size_t, duck::unique_ptr<duck::CreateInfo>> parsed_;
};

// With it the binder sees a random() that a macro's argument reads through a view.
class Bodies final : public duck::ViewBodies {
 public:
  duck::QueryNode* Find(duck::ClientContext& context, const std::string& name) override {
    return BodyOfView(context, name);
  }
};

// Its columns are whatever its tables now give it.
class OpenView final : public duck::ViewCatalogEntry {
 public:
  using ViewCatalogEntry::ViewCatalogEntry;
  bool HasTypes() const override { return false; }
};

// The catalog asks this for each name that it lacks.
class Supplier final : public duck::DefaultGenerator {
 public:
  Supplier(duck::SchemaCatalogEntry& schema, CatalogType type)
      : DefaultGenerator(schema.catalog), schema_(schema), type_(type) {}

  using DefaultGenerator::CreateDefaultEntry;
  duck::unique_ptr<duck::CatalogEntry> CreateDefaultEntry(duck::ClientContext& context,
                                                          const std::string& name) override {
    const bool is_view = type_ == CatalogType::VIEW_ENTRY;
    if (is_view != name.ends_with(kViewSuffix)) return nullptr;
    const duck::CreateInfo* parsed = Offer::Of(context)->Use(
        context, type_, name.substr(0, name.size() - (is_view ? kViewSuffix.size() : 0)));
    if (parsed == nullptr) return nullptr;
    const duck::unique_ptr<duck::CreateInfo> info = parsed->Copy();
    info->temporary = true;
    if (is_view) {
      auto& view = info->Cast<duck::CreateViewInfo>();
      view.view_name = name;
      return duck::make_uniq<OpenView>(catalog, schema_, view);
    }
    auto& macro = info->Cast<duck::CreateMacroInfo>();
    if (type_ == CatalogType::MACRO_ENTRY)
      return duck::make_uniq<duck::ScalarMacroCatalogEntry>(catalog, schema_, macro);
    return duck::make_uniq<duck::TableMacroCatalogEntry>(catalog, schema_, macro);
  }

  duck::vector<std::string> GetDefaultEntries() override { return {}; }

 private:
  duck::SchemaCatalogEntry& schema_;
  const CatalogType type_;
};

// Being a true view, its body sees neither the CTEs nor the columns of the query around it.
duck::unique_ptr<duck::TableRef> RowsOfView(const std::string& name) {
  auto view = duck::make_uniq<duck::BaseTableRef>();
  view->catalog_name = TEMP_CATALOG;
  view->schema_name = DEFAULT_SCHEMA;
  view->table_name = name + std::string(kViewSuffix);
  return SelectAll(name, std::move(view));
}

duck::unique_ptr<duck::TableRef> LookUpView(duck::ClientContext& context,
                                            duck::ReplacementScanInput& input,
                                            duck::optional_ptr<duck::ReplacementScanData>) {
  const Offer* offer = Offer::Of(context);
  if (offer == nullptr || !IsSchemaOfTables(input.schema_name)) return nullptr;
  if (IsView(context, input.table_name)) return RowsOfView(input.table_name);
  if (offer->only_tables != nullptr &&
      std::ranges::count(*offer->only_tables, ToLower(input.table_name)) == 0) {
    throw duck::BinderException("there is no table %s", input.table_name);
  }
  return nullptr;
}

duck::MacroFunction* OnlyForm(duck::ClientContext& context, CatalogType type,
                              const std::string& name) {
  Offer* offer = Offer::Of(context);
  duck::CreateInfo* parsed = offer != nullptr ? offer->Use(context, type, name) : nullptr;
  if (parsed == nullptr) return nullptr;
  const auto& forms = parsed->Cast<duck::CreateMacroInfo>().macros;
  return forms.size() == 1 ? forms[0].get() : nullptr;
}

}  // namespace

void RegisterViewLookup(duck::DatabaseInstance& database) {
  auto& lookups = duck::DBConfig::GetConfig(database).replacement_scans;
  lookups.emplace(lookups.begin(), LookUpView);
}

void OfferDefinitions(duck::ClientContext& context, Definitions& definitions) {
  context.registered_state->Insert(kStateKey, duck::make_shared_ptr<Offer>(definitions));
  context.registered_state->Insert(Bodies::KEY, duck::make_shared_ptr<Bodies>());
  duck::Catalog& own = duck::ClientData::Get(context).temporary_objects->GetCatalog();
  auto& schema =
      own.GetSchema(duck::CatalogTransaction::GetSystemTransaction(*context.db), DEFAULT_SCHEMA)
          .Cast<duck::DuckSchemaEntry>();
  for (const CatalogType type :
       {CatalogType::VIEW_ENTRY, CatalogType::MACRO_ENTRY, CatalogType::TABLE_MACRO_ENTRY}) {
    schema.GetCatalogSet(type).SetDefaultGenerator(duck::make_uniq<Supplier>(schema, type));
  }
}

std::vector<std::string> ViewNames(duck::ClientContext& context) {
  std::vector<std::string> names;
  const Offer* offer = Offer::Of(context);
  if (offer == nullptr) return names;
  for (const Definition& definition : offer->definitions.offered) {
    if (definition.kind == Kind::kView && IsView(context, definition.name))
      names.push_back(definition.name);
  }
  return names;
}

bool IsView(duck::ClientContext& context, const std::string& name) {
  const Offer* offer = Offer::Of(context);
  return offer != nullptr && offer->Has(Kind::kView, name) &&
         !QueryState::Of(context).user_tables.contains(name);
}

void LookAhead(duck::ClientContext& context, const std::function<void()>& look) {
  // The catalog is read only in a transaction, which other queries should not pay for.
  if (Offer::Of(context) == nullptr) {
    look();
  } else {
    context.RunFunctionInTransaction(look);
  }
}

duck::QueryNode* BodyOfView(duck::ClientContext& context, const std::string& name) {
  if (!IsView(context, name)) return nullptr;
  duck::CreateInfo* parsed = Offer::Of(context)->Use(context, CatalogType::VIEW_ENTRY, name);
  return parsed != nullptr ? parsed->Cast<duck::CreateViewInfo>().query->node.get() : nullptr;
}

duck::QueryNode* BodyOfTableMacro(duck::ClientContext& context, const std::string& name) {
  duck::MacroFunction* form = OnlyForm(context, CatalogType::TABLE_MACRO_ENTRY, name);
  return form != nullptr ? form->Cast<duck::TableMacroFunction>().query_node.get() : nullptr;
}

duck::ParsedExpression* BodyOfMacro(duck::ClientContext& context, const std::string& name) {
  duck::MacroFunction* form = OnlyForm(context, CatalogType::MACRO_ENTRY, name);
  return form != nullptr ? form->Cast<duck::ScalarMacroFunction>().expression.get() : nullptr;
}

// On a connection of its own, since a failure stops a query for good.
ViewColumns ColumnsOfView(duck::ClientContext& context, const std::string& name,
                          const std::vector<std::string>& tables) {
  const QueryState& query = QueryState::Of(context);
  Definitions definitions{Offer::Of(context)->definitions.offered};
  const duck::Connection connection(*context.db);
  duck::ClientContext& aside = *connection.context;
  QueryState::Attach(aside, duck::make_shared_ptr<QueryState>(query.options(), query.source()));
  OfferDefinitions(aside, definitions);
  Offer::Of(aside)->only_tables = &tables;
  ViewColumns columns;
  try {
    aside.RunFunctionInTransaction([&] {
      const auto rows = RowsOfView(name);
      duck::SQLStatement& select = *rows->Cast<duck::SubqueryRef>().subquery;
      const duck::BoundStatement bound = duck::Binder::CreateBinder(aside)->Bind(select);
      columns = {bound.names, bound.types};
    });
  } catch (const std::exception&) {
    return {};
  }
  return columns;
}

std::vector<std::string> CheckDefinitions(duck::ClientContext& context) {
  std::vector<std::string> problems;
  const Offer* offer = Offer::Of(context);
  if (offer == nullptr) return problems;
  for (const Definition& definition : offer->definitions.offered) {
    std::string& problem = problems.emplace_back();
    context.RunFunctionInTransaction([&] {
      const auto parsed = ParseDefinition(context, definition, kDefinitionLocations);
      if (!parsed.ok()) {
        problem = parsed.error().message;
      } else if (IsBuiltIn(context, SetOf((*parsed)->type), definition.name)) {
        problem = std::format("{}: '{}' is built in, so this is never used; rename it",
                              definition.Where(), definition.name);
      }
    });
  }
  return problems;
}

Error Locate(Error error, const std::exception& exception, const Definitions* definitions) {
  const uint64_t location = LocationOf(exception).value_or(0);
  if (definitions == nullptr || location < kDefinitionLocations) return error;
  const uint64_t index = (location - kDefinitionLocations) / kLocationsEach;
  if (index >= definitions->offered.size()) return error;
  return WithContext(definitions->offered[index].Where(location % kLocationsEach), error);
}

}  // namespace lacuna::query
