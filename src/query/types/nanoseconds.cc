#include "query/types/nanoseconds.h"

#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/aggregate_function_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "query/types/file_types.h"
#include "query/types/implicit_casts.h"
#include "query/types/row_lists.h"
#include "query/types/time/literals.h"
#include "query/types/time/parts.h"

namespace lacuna::query {

const Zone& ZoneOf(duck::optional_ptr<duck::ClientContext> context) {
  duck::Value name;
  if (!context || !context->TryGetCurrentSetting("TimeZone", name)) return Zone::Named("UTC");
  return Zone::Named(name.ToString());
}

duck::AggregateFunctionSet& AggregatesNamed(duck::DatabaseInstance& database,
                                            const std::string& name) {
  const auto transaction = duck::CatalogTransaction::GetSystemTransaction(database);
  return duck::Catalog::GetSystemCatalog(database)
      .GetSchema(transaction, DEFAULT_SCHEMA)
      .GetEntry(transaction, duck::CatalogType::AGGREGATE_FUNCTION_ENTRY, name)
      ->Cast<duck::AggregateFunctionCatalogEntry>()
      .functions;
}

void RegisterNanoseconds(duck::DatabaseInstance& database) {
  duck::ExtensionLoader loader(database, "lacuna");
  loader.RegisterType(ZonedNanosType().GetAlias(), ZonedNanosType());
  loader.RegisterType(DurationType().GetAlias(), DurationType());
  RegisterTimeCasts(loader);
  RegisterTimeArithmetic(loader);
  RegisterTimeFunctions(loader);
  RegisterTimeFormats(loader);
  RegisterTimeSeries(loader);
  RegisterTimeAggregates(loader);
  RegisterTimeQuantiles(loader);
  RegisterImplicitCasts(database);
  RegisterRowLists(loader);
  KeepDigitsInQueryFunction(loader);
}

}  // namespace lacuna::query
