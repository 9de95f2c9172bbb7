// An ASOF join that holds neither side. For each batch of left rows it looks in the right side's
// parts, from the latest back, until the bounds show that no other has a better match. That reads
// each part about once, if the two sides are in much the same order.
#pragma once

#include "duckdb/execution/physical_plan_generator.hpp"
#include "query/duck.h"

namespace lacuna::query {

// An inner or left join. Each key has one type on both sides, and the time is an integer.
struct AsofShape {
  duck::vector<duck::LogicalType> types;  // of the result
  duck::vector<duck::idx_t> left_columns;
  duck::vector<duck::idx_t> right_columns;
  duck::vector<ExpressionPtr> left_values;  // the keys, and then the time
  duck::vector<ExpressionPtr> right_values;
  bool looks_ahead = false;
  bool strict = false;
  bool keeps_unmatched = false;
};

// `right` must be readable as parts that are repeatable, and each key's type must be IsKeyType.
duck::PhysicalOperator& PlanStreamedAsof(duck::PhysicalPlanGenerator& planner,
                                         duck::PhysicalOperator& left,
                                         duck::PhysicalOperator& right, AsofShape shape);

}  // namespace lacuna::query
