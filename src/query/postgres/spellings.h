// Some values equal PostgreSQL's but are spelt otherwise: a NUMERIC that was padded to the scale of
// others, and JSON that the query has built. Their text would be another value, so it is refused.
#pragma once

#include "duckdb/main/extension/extension_loader.hpp"
#include "query/duck.h"
#include "query/types/expressions.h"

namespace lacuna::query::postgres {

// Marks the result of a written cast, whose scale is PostgreSQL's too.
ExpressionPtr WithAskedScale(duck::ClientContext& context, ExpressionPtr value);

// Before optimization. It removes those marks.
void RefuseOtherSpellings(duck::ClientContext& context, duck::LogicalOperator& plan);

void RegisterMarkOfScales(duck::ExtensionLoader& loader);

}  // namespace lacuna::query::postgres
