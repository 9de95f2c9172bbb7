// percentile_cont and percentile_disc, where the engine's would differ.
#pragma once

#include "query/postgres/syntax.h"

namespace lacuna::query::postgres {

// In place of percentile_cont. It leaves `call` changed.
Parsed Percentile(duck::FunctionExpression& call);

}  // namespace lacuna::query::postgres
