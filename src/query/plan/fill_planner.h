// The last step of optimization: starts one fill for all that is certain to be read.
#pragma once

#include "query/duck.h"

namespace lacuna::query {

// When QueryState::mode needs no execution, the step also replaces the plan with an empty one.
void RegisterFillPlanner(duck::DatabaseInstance& database);

}  // namespace lacuna::query
