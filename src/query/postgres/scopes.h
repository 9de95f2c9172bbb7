// Makes names and stars mean the columns that they do to PostgreSQL.
#pragma once

#include <string>

#include "query/postgres/syntax.h"

namespace lacuna::query::postgres {

// `query` was parsed from `sql`, and its columns are named. Afterwards
//   * over USING or NATURAL lists the joins' columns first,
//   a column of an outer query is not hidden by an alias or a table of an inner one,
//   and a table's whole row is null where an outer join found no match.
// It looks up a table's columns only if one of these could apply.
void ResolveScopes(duck::ClientContext& context, duck::QueryNode& query, const std::string& sql);

}  // namespace lacuna::query::postgres
