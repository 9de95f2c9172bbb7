// `(a, b) IN ((1, 2), (3, 4))`, in which the engine takes a null field for a value like any other.
#pragma once

#include "duckdb/main/extension/extension_loader.hpp"
#include "query/duck.h"

namespace lacuna::query {

// Makes each IN and NOT IN of that kind null wherever a null field leaves it unknown. Call it
// before the plan is optimized.
void CompareRowsByFields(duck::ClientContext& context, duck::LogicalOperator& plan);
void CompareRowsByFields(duck::ClientContext& context, ExpressionPtr& expression);

void RegisterRowLists(duck::ExtensionLoader& loader);

}  // namespace lacuna::query
