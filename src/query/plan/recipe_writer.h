// Which aggregates and top-Ns of a plan can be computed from partials.
#pragma once

#include <optional>

#include "duckdb/planner/operator/logical_aggregate.hpp"
#include "duckdb/planner/operator/logical_top_n.hpp"
#include "query/reuse/recipe.h"

namespace lacuna::query {

// Whether the scans' row groups have been listed. Before that, only a scan that is joined with no
// other and has no goal can have a recipe.
// kAbridged is as kDone, where the leftmost scan's list is not in its plan.
enum class Listing : uint8_t { kDone, kToCome, kAbridged };

// Empty unless `op` aggregates a scan that needs all its rows, and everything between the two is
// pure and mergeable.
std::optional<Recipe> RecipeOf(duck::ClientContext& context, duck::LogicalAggregate& op,
                               Listing listing = Listing::kDone);
// Likewise, for a few rows with no nested column. Its scan may have a goal.
std::optional<Recipe> RecipeOf(duck::ClientContext& context, duck::LogicalTopN& op,
                               Listing listing = Listing::kDone);

}  // namespace lacuna::query
