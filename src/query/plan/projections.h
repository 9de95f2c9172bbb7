// A projection that is put into a plan before optimization.
#pragma once

#include "duckdb/planner/binder.hpp"
#include "duckdb/planner/logical_operator.hpp"
#include "query/duck.h"

namespace lacuna::query {

// Afterwards `place` is a projection of all the columns of what stood there, and the rest of `root`
// reads them from it.
void ProjectAllColumns(duck::Binder& binder, duck::unique_ptr<duck::LogicalOperator>& root,
                       duck::unique_ptr<duck::LogicalOperator>& place);

}  // namespace lacuna::query
