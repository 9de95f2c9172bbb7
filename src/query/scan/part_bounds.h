// What the bounds say of an expression in each of many row groups.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "format/bounds.h"
#include "query/scan/scan_shape.h"

namespace lacuna::query {

using BoundsList = std::vector<format::Bounds>;

BoundsList BoundsOfSlot(const Slot& slot, std::span<const RowGroup> row_groups);

// `of_column` gives `count` bounds for each column that `value` refers to.
BoundsList BoundsOfExpression(duck::ClientContext& context, const duck::Expression& value,
                              size_t count, const std::function<BoundsList(size_t)>& of_column);

}  // namespace lacuna::query
