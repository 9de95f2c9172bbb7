// Runs one request on a connection of its own.
#pragma once

#include "query/duck.h"
#include "query/engine.h"

namespace lacuna::query {

// `context` must have a QueryState. Throws on failure, and may leave tasks running until the
// connection is closed.
Outcome Execute(duck::ClientContext& context, const Request& request, Sink& sink);

}  // namespace lacuna::query
