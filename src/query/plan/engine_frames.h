// Makes a moving frame of floats give the same bits in the engine's window operator as in ours.
//
// The engine adds a frame up from a tree of states. Where a row lies in that tree goes by which
// partitions share a sort, and so by memory and threads. Here each such call gets the fold that our
// operator uses (series/fold_slider.h), or else exact states, for which the tree makes no
// difference.
#pragma once

#include "duckdb/planner/logical_operator.hpp"
#include "query/duck.h"

namespace lacuna::query {

// For a window that is left to the engine's operator.
void RepeatRoundingOfFrames(duck::ClientContext& context, duck::LogicalOperator& window);

}  // namespace lacuna::query
