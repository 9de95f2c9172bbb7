// Gives SQL the meaning that it has to PostgreSQL, or refuses it. docs/postgres.md is the manual.
//
// A statement goes through these steps:
//   names.h    names its columns,
//   scopes.h   ties names and stars to columns,
//   dialect.cc puts in its parameters, as untyped text, and finds their types by a trial,
//   rewrite.h  rewrites what differs, with calls that rules.h resolves once types are known,
//   and plan.h     mends the casts that the binder has added.
#pragma once

#include <string>

#include "query/duck.h"

struct ArrowSchema;

namespace lacuna::query::postgres {

using Parameters = duck::case_insensitive_map_t<duck::BoundParameterData>;

// Call it after RegisterFillPlanner, whose first step must run between its two.
void RegisterDialect(duck::DatabaseInstance& database);

// `statement` was parsed from `sql`. It is a query, an EXPLAIN, or a step that prepares a PIVOT.
void Translate(duck::ClientContext& context, duck::SQLStatement& statement, const std::string& sql,
               const Parameters& parameters);

struct Description {
  duck::vector<std::string> names;
  duck::vector<duck::LogicalType> types;
};
// The result's columns, and then one for each parameter that has a type, named `$` and its name.
// The parameters' values are only examples.
Description Describe(duck::ClientContext& context, duck::SQLStatement& statement,
                     const std::string& sql, const Parameters& parameters);

// Gives each JSON column of an exported result the key `json` in its metadata.
void MarkJson(const duck::vector<duck::LogicalType>& types, ArrowSchema& schema);

}  // namespace lacuna::query::postgres
