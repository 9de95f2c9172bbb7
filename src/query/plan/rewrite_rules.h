// Some of DuckDB 1.4.3's expression rewrites change answers. They exist to turn filters into ones
// that its own statistics can test, which bounds (query/prune/expression_bounds.h) do without them.
#pragma once

#include "duckdb/optimizer/expression_rewriter.hpp"
#include "query/duck.h"

namespace lacuna::query {

// Takes those rules out, or limits them to the cases in which they are right.
void KeepOnlySoundRules(duck::ExpressionRewriter& rewriter);

}  // namespace lacuna::query
