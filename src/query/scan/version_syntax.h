// How SQL names versions: AT (VERSION => ...), AT (TIMESTAMP => ...), rows_since() and
// changes_since().
#pragma once

#include <string>

#include "duckdb/parser/query_node.hpp"
#include "duckdb/parser/tableref.hpp"
#include "query/duck.h"

namespace lacuna::query {

inline constexpr const char* kVersionFunction = "lacuna_version";
inline constexpr const char* kRowsSinceFunction = "rows_since";
inline constexpr const char* kChangesSinceFunction = "changes_since";

void RegisterVersionSyntax(duck::DatabaseInstance& database);

// DuckDB hands a name that is not in its catalog on without its AT clause. So this takes the
// clauses out of a parsed query, and leaves names for which ScanAtVersion finds them again.
void TakeOutAtClauses(duck::ClientContext& context, duck::QueryNode& node);
// Null for any other name.
duck::unique_ptr<duck::TableRef> ScanAtVersion(duck::ClientContext& context,
                                               const std::string& name);

}  // namespace lacuna::query
