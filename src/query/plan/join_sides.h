// A join reads one side first, whose keys spare most of the other. The engine picks that side by
// estimates, which an added condition lowers. So a narrower query may swap the sides, and need
// chunks that the wider one did without. If those can't be fetched, it is planned again as if the
// estimates of some scans had not fallen. See journal/filters-first.md.
#pragma once

#include "duckdb/planner/logical_operator.hpp"
#include "query/duck.h"

namespace lacuna::query {

// Before optimization. Calls Source::NoteJoinedScans, and applies Request::read_last.
void WeighJoinedScans(duck::ClientContext& context, duck::LogicalOperator& plan);

}  // namespace lacuna::query
