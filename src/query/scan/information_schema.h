// SQL's standard listing of the published tables that this host may read.
#pragma once

#include <string>

#include "duckdb/parser/tableref.hpp"
#include "query/duck.h"

namespace lacuna::query {

// The view `schemata`, `tables` or `columns`, or null for any other name. `columns` pins every
// table's version, as a query of them all would.
duck::unique_ptr<duck::TableRef> InformationSchema(duck::ClientContext& context,
                                                   const std::string& view);

}  // namespace lacuna::query
