// Drops most of the rows that can't be among the first few of their group, as they stream past.
#pragma once

#include "duckdb/execution/physical_plan_generator.hpp"
#include "query/duck.h"
#include "query/prune/ranking.h"

namespace lacuna::query {

// `values` are the keys of a group, each IsKeyType, and then what orders its rows, which must have
// ordinals. A row is dropped only if `rows` rows of its group that were kept come strictly before
// it.
duck::PhysicalOperator& PlanLeadersSieve(duck::PhysicalPlanGenerator& planner,
                                         duck::PhysicalOperator& input,
                                         duck::vector<ExpressionPtr> values, Ranking ranking,
                                         size_t rows);

}  // namespace lacuna::query
