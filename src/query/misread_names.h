// Names that the engine would ignore, or take for something else.
#pragma once

#include "duckdb/main/client_context.hpp"
#include "duckdb/parser/query_node.hpp"
#include "query/duck.h"

namespace lacuna::query {

// Built-in functions take their arguments by position. This throws if the names in such a call may
// mean another order than the written one, and else removes them. It also throws at a key of
// ARRAY(SELECT ... ORDER BY) that could mean two things. `query` must be as the parser made it,
// since only then is an argument's alias a name that the user gave.
void CheckNames(duck::ClientContext& context, duck::QueryNode& query);

}  // namespace lacuna::query
