// The engine's sums, means and moments of floats round at each step, so their last digits go by how
// threads share out the rows. These take their place, and round once.
#pragma once

#include "duckdb/planner/logical_operator.hpp"
#include "query/duck.h"

namespace lacuna::query {

// For a call of an aggregate or a window.
bool AddsUpFloats(const duck::Expression& call);
// Not in a frame that moves, which would pay for each row. See plan/engine_frames.h for that.
bool WillRoundOnce(const duck::Expression& call);
// If not, the calls with the largest states round at each step, such as over 370 correlations.
bool HasRoomForExactStates(const duck::LogicalOperator& op);

// Gives a call that adds up floats the exact form of its function.
void RoundOnce(duck::Expression& call);
// After optimization, which may bind a call again by its name.
void RoundAggregatesOnce(duck::LogicalOperator& plan);

}  // namespace lacuna::query
