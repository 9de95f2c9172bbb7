// The engine's built-in functions take their arguments by position, whatever names a call gives.
#pragma once

#include "duckdb/main/client_context.hpp"
#include "duckdb/parser/query_node.hpp"
#include "query/duck.h"

namespace lacuna::query {

// Throws if the names in such a call may mean another order than the written one. `query` must be
// as the parser made it, since only then is an argument's alias a name that the user gave.
void CheckNamedArguments(duck::ClientContext& context, duck::QueryNode& query);

}  // namespace lacuna::query
