// JSON's -> and ->>, which give a value as it was written, and of two equal keys the last.
#pragma once

#include "duckdb/main/extension/extension_loader.hpp"
#include "query/postgres/use.h"

namespace lacuna::query::postgres {

// The rule for "json ->" and "json ->>", and for "json #>" and "json #>>", whose text may also be
// an array's index.
ExpressionPtr JsonField(Use& use);

// Also __pg_json_floats, which puts NaN and the infinities of a JSON value in quotes.
// Has this ->> refuse a part that PostgreSQL would have built with another spelling.
void NoteBuiltJson(duck::BoundFunctionExpression& field);

void RegisterJsonFields(duck::ExtensionLoader& loader);

}  // namespace lacuna::query::postgres
