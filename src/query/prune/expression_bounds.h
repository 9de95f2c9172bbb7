// The bounds of an expression, from the bounds of the columns in it.
//
// One rule does nearly all the work: a function that is monotone in one argument, the others being
// constant, takes its extremes at that argument's extremes. The engine itself evaluates it there.
#pragma once

#include <functional>
#include <span>

#include "format/bounds.h"
#include "query/duck.h"

namespace lacuna::query {

// Indexed as the expression's references are.
using SlotBounds = std::span<const format::Bounds>;

// Not thread-safe. The result covers every value that the expression can take.
using BoundsFunction = std::function<format::Bounds(SlotBounds)>;

// Empty if bounds say nothing about the expression. It keeps no reference to `expression`.
BoundsFunction CompileBounds(duck::ClientContext& context, const duck::Expression& expression);

}  // namespace lacuna::query
