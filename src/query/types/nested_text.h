// Beside a time or a number, the binder reads text as one. Inside a row or a list it does the
// opposite, and compares the time's own spelling with the text.
#pragma once

#include <functional>
#include <vector>

#include "query/duck.h"

namespace lacuna::query {

using ComparedSides = std::vector<ExpressionPtr*>;

// Whether that cast spells out a time or a number inside a nested value.
bool SpellsOutAPart(const duck::LogicalType& from, const duck::LogicalType& to);

// Gives the sides one type, of the shape of `whole`, as if each of their parts were compared by
// itself. `mend` is given each part's sides once they are cast, and may change their type.
void BindByParts(duck::ClientContext& context, const ComparedSides& sides,
                 const duck::LogicalType& whole,
                 const std::function<void(const ComparedSides&)>& mend);

}  // namespace lacuna::query
