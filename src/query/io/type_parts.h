// A walk over a nested type that keeps step with the fields of its Arrow schema.
#pragma once

#include <functional>

#include "query/duck.h"

namespace lacuna::query {

// Replaces each part of `type`, from the inside out and from first to last. The engine's
// TypeVisitor::VisitReplace comes to a map's key and value in either order.
duck::LogicalType ReplacedInOrder(
    const duck::LogicalType& type,
    const std::function<duck::LogicalType(const duck::LogicalType&)>& replace);

}  // namespace lacuna::query
