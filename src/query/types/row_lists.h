// `(a, b) IN ((1, 2), (3, 4))`, in which the engine takes a null field for a value like any other.
#pragma once

#include "duckdb/main/extension/extension_loader.hpp"
#include "query/duck.h"

namespace lacuna::query {

// Whether it is an IN or a NOT IN of that kind.
bool IsRowInList(const duck::Expression& expression);
// The same test, but null wherever a null field leaves it unknown. It copies the row.
ExpressionPtr ComparedByFields(duck::ClientContext& context, const duck::Expression& row_in_list);

void RegisterRowLists(duck::ExtensionLoader& loader);

}  // namespace lacuna::query
