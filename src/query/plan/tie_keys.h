// The order of row_order.h for a plan that has been optimized, as keys that need no encoding.
#pragma once

#include <functional>

#include "duckdb/planner/binder.hpp"
#include "duckdb/planner/bound_result_modifier.hpp"
#include "query/duck.h"

namespace lacuna::query {

struct TieKeys {
  duck::vector<duck::BoundOrderByNode> keys;  // Each is a column.
  bool complete = true;                       // No two rows have the same keys.
};

// Says where the CTEs of the plan that is being made are. Call it before TieKeysOf.
void NoteRootForTies(duck::ClientContext& context, duck::unique_ptr<duck::LogicalOperator>& root);

// Adds the columns that the keys need to `place`, and to operators below it.
TieKeys TieKeysOf(duck::Binder& binder, duck::unique_ptr<duck::LogicalOperator>& place);

// Runs `change`, which may add columns to the operator in `place`, and then hides those.
void KeepingColumns(duck::unique_ptr<duck::LogicalOperator>& place,
                    const std::function<void()>& change);

}  // namespace lacuna::query
