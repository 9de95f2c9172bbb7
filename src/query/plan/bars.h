// GROUP BY a bucket of time and other keys.
//
// A tick is mostly in the same bar as the last tick of its key, whichever way its table is sorted.
// So unlike the engine's operator, this one looks a group up only when a key's bucket goes back. It
// can't spill, and leaves very many scattered keys to shared_groups/operator.h.
#pragma once

#include "duckdb/planner/logical_operator.hpp"
#include "query/duck.h"

namespace lacuna::query {

// For an optimized plan whose aggregates are final. Takes over those that it knows.
void PlanBars(duck::ClientContext& context, duck::unique_ptr<duck::LogicalOperator>& plan);

}  // namespace lacuna::query
